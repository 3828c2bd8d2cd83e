/** Stages a node's share of a backup, and has the plugin import it. */
@NullMarked
package io.schemafence.agent.restore;

import org.jspecify.annotations.NullMarked;
