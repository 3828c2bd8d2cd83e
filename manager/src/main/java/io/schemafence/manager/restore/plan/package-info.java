/** Decides what a restore does and whether it may start, as pure functions of the backup, the target and the request. */
@NullMarked
package io.schemafence.manager.restore.plan;

import org.jspecify.annotations.NullMarked;
