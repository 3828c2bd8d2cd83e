/** Shortcuts that set up large benchmark clusters in minutes. Unsafe on a cluster that holds real data. */
@NullMarked
package io.schemafence.testnode;

import org.jspecify.annotations.NullMarked;
