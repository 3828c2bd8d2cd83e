/** Rejection of input that a user supplied. */
@NullMarked
package io.schemafence.protocol.input;

import org.jspecify.annotations.NullMarked;
