/** Node manifests and the segments of entries that they share. */
@NullMarked
package io.schemafence.repository.manifest;

import org.jspecify.annotations.NullMarked;
