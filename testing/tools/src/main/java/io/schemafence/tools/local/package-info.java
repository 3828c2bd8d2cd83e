/** The commands that run a cluster on this machine. */
@NullMarked
package io.schemafence.tools.local;

import org.jspecify.annotations.NullMarked;
