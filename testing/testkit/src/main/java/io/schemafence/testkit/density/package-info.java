/** Runs the real repository code on a generated repository of the customer's size. */
@NullMarked
package io.schemafence.testkit.density;

import org.jspecify.annotations.NullMarked;
