/** The backup procedure: snapshots, barrier, schema capture, checks and commit. */
@NullMarked
package io.schemafence.manager.backup;

import org.jspecify.annotations.NullMarked;
