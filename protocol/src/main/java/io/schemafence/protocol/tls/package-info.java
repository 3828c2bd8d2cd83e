/** Mutual TLS between managers and agents, from PEM files that are reloaded when they change. */
@NullMarked
package io.schemafence.protocol.tls;

import org.jspecify.annotations.NullMarked;
