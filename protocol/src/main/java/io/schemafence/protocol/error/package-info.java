/** The classification of failed calls, which agents send and managers read. */
@NullMarked
package io.schemafence.protocol.error;

import org.jspecify.annotations.NullMarked;
