/** The manager process: its settings and the wiring of its services. */
@NullMarked
package io.schemafence.manager;

import org.jspecify.annotations.NullMarked;
