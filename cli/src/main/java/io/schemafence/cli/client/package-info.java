/** The client of the managers' REST API, with failover. */
@NullMarked
package io.schemafence.cli.client;

import org.jspecify.annotations.NullMarked;
