/** Sends writes, deletes and schema changes through the driver, and records each outcome. */
@NullMarked
package io.schemafence.testkit.workload;

import org.jspecify.annotations.NullMarked;
