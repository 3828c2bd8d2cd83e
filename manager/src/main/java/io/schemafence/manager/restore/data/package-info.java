/** Drives the staging and import of a restore's data on all target nodes. */
@NullMarked
package io.schemafence.manager.restore.data;

import org.jspecify.annotations.NullMarked;
