/** What the repository already holds for this node, and which of it a backup may reference. */
@NullMarked
package io.schemafence.agent.reuse;

import org.jspecify.annotations.NullMarked;
