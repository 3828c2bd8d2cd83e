/** Runs S3 servers as child processes. */
@NullMarked
package io.schemafence.testkit.s3;

import org.jspecify.annotations.NullMarked;
