/** Serves verified bytes of saved files to the plugin's merges, a few extents at a time. */
@NullMarked
package io.schemafence.agent.restore.stream;

import org.jspecify.annotations.NullMarked;
