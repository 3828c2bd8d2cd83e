/** Runs restores: checks, schema changes, the data load, and resumption by any manager. */
@NullMarked
package io.schemafence.manager.restore;

import org.jspecify.annotations.NullMarked;
