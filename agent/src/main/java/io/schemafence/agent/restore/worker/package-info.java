/** Runs the process that decodes and merges saved files. */
@NullMarked
package io.schemafence.agent.restore.worker;

import org.jspecify.annotations.NullMarked;
