/** Object stores: the contract, its directory and S3 implementations, and the key layout. */
@NullMarked
package io.schemafence.repository.store;

import org.jspecify.annotations.NullMarked;
