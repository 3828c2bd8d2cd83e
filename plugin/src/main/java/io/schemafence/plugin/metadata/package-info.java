/** The schema barrier, and captures of the cluster metadata and its history. */
@NullMarked
package io.schemafence.plugin.metadata;

import org.jspecify.annotations.NullMarked;
