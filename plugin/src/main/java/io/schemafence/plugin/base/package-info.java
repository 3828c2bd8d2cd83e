/** Decides for which tables a stored base and the log can replace a snapshot. See journal/cut.md. */
@NullMarked
package io.schemafence.plugin.base;

import org.jspecify.annotations.NullMarked;
