/** Follows the target's members and their reachability while a restore calls them. */
@NullMarked
package io.schemafence.manager.restore.node;

import org.jspecify.annotations.NullMarked;
