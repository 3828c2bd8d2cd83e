/** Writes a backup as plain SSTables and CQL, without a cluster. */
@NullMarked
package io.schemafence.agent.download;

import org.jspecify.annotations.NullMarked;
