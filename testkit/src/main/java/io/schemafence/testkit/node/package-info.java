/** Classes that a test cluster loads inside the Cassandra process. */
@NullMarked
package io.schemafence.testkit.node;

import org.jspecify.annotations.NullMarked;
