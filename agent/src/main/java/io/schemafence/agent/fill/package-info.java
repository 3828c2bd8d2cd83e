/** Passes the calls that fill late replicas to the plugin. */
@NullMarked
package io.schemafence.agent.fill;

import org.jspecify.annotations.NullMarked;
