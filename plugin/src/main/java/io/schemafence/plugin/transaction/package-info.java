/** Brings acknowledged Accord and Paxos transactions into the tables, where a snapshot finds them. */
@NullMarked
package io.schemafence.plugin.transaction;

import org.jspecify.annotations.NullMarked;
