/** Passes the schema calls of a restore to the plugin. */
@NullMarked
package io.schemafence.agent.schema;

import org.jspecify.annotations.NullMarked;
