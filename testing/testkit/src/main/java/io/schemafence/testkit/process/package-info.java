/** Starts, signals and waits for child processes, which may outlive the JVM that started them. */
@NullMarked
package io.schemafence.testkit.process;

import org.jspecify.annotations.NullMarked;
