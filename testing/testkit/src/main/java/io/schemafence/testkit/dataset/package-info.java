/** Generated benchmark data: every row is a function of a seed, so any machine can write or check any part of it. */
@NullMarked
package io.schemafence.testkit.dataset;

import org.jspecify.annotations.NullMarked;
