/** Runs backups and restores under a lease, and takes over those of a manager that has stopped. */
@NullMarked
package io.schemafence.manager.operation;

import org.jspecify.annotations.NullMarked;
