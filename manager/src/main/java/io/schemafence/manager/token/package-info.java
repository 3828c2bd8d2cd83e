/** Named, revocable tokens for the REST API. */
@NullMarked
package io.schemafence.manager.token;

import org.jspecify.annotations.NullMarked;
