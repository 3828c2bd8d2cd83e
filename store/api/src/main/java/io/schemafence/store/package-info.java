/** Object stores: the contract, its directory and S3 implementations, and the key layout. */
@NullMarked
package io.schemafence.store;

import org.jspecify.annotations.NullMarked;
