/** The positions, records and messages of a node's log. */
@NullMarked
package io.schemafence.protocol.log;

import org.jspecify.annotations.NullMarked;
