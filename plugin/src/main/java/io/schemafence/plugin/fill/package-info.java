/** Fills this node from other replicas after a restore has completed without it. */
@NullMarked
package io.schemafence.plugin.fill;

import org.jspecify.annotations.NullMarked;
