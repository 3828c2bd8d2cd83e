/** JUnit extensions for the tests of all modules. */
@NullMarked
package io.schemafence.junit;

import org.jspecify.annotations.NullMarked;
