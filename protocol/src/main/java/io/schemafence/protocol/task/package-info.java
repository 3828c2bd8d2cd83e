/** Runs the periodic tasks of managers and agents, and reports their failures. */
@NullMarked
package io.schemafence.protocol.task;

import org.jspecify.annotations.NullMarked;
