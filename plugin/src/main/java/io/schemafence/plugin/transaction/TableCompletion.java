package io.schemafence.plugin.transaction;

import java.util.Optional;
import org.apache.cassandra.schema.TableId;

/** The work that finishes one table's transactions. One thread polls all tables in turn, so none waits for another. */
interface TableCompletion {
    TableId getTableId();

    /** Advances without waiting for another node, and returns whether nothing remains to be tried. */
    boolean pollCompletion();

    /** Stops the work, and returns why the table is unfinished if it is. */
    Optional<String> endCompletion();
}
