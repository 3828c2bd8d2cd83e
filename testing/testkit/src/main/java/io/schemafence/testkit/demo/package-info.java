/** Shows a backup and a checked restore of a live cluster, from nothing. */
@NullMarked
package io.schemafence.testkit.demo;

import org.jspecify.annotations.NullMarked;
