/** The bases of continuous backup: stored snapshots of single tables, to which a restore applies the later log. */
@NullMarked
package io.schemafence.agent.base;

import org.jspecify.annotations.NullMarked;
