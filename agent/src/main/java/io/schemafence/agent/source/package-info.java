/** The pinned files on the node: their identity, and reading them without disturbing the database. */
@NullMarked
package io.schemafence.agent.source;

import org.jspecify.annotations.NullMarked;
