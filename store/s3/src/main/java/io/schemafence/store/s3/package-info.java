/** The object store on Amazon S3 and compatible servers. */
@NullMarked
package io.schemafence.store.s3;

import org.jspecify.annotations.NullMarked;
