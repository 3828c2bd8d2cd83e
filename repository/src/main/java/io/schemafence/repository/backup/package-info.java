/** Root manifests, and the description of a backup that users see. */
@NullMarked
package io.schemafence.repository.backup;

import org.jspecify.annotations.NullMarked;
