/** Decides which saved files a node reads, and which SSTables it builds from them. */
@NullMarked
package io.schemafence.agent.restore.plan;

import org.jspecify.annotations.NullMarked;
