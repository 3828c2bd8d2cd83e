package io.schemafence.plugin.log;

import io.schemafence.protocol.format.LogCut;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.cassandra.schema.TableMetadata;

/** The part of the commit log that the plugin retains for the agent. Thread-safe. No method blocks a client's write. */
public interface MutationLog {
    /** Returns the random ID of the current log, or empty if none is retained. Every gap ends a log. */
    Optional<String> getLogId();

    /** Returns the values of {@code TableBase.plugin_instance} in the current log's history, from this instance's back. */
    List<Long> listPluginInstances();

    /** Returns when the current log went on after its last crash, by the clock of {@code LogCut.monotonic_nanos}. */
    OptionalLong findCrashNanos();

    /**
     * Returns whether a selection of the current log matches {@code table}. The answer is constant for one log. The log
     * omits the records of system keyspaces regardless, and all records unless the messaging version is that of 6.0.
     */
    boolean isSelected(TableMetadata table);

    /**
     * Returns the current end of the log, without I/O. Every mutation that was logged before the call is at or before it,
     * and every mutation that enters Keyspace.writeOrder after the call is after it.
     */
    Optional<LogCut> findEnd();

    /** Like {@link #findEnd}, but also checks that every segment up to that position is retained. Syncs nothing. */
    Optional<LogCut> cutLog();

    /** Adds a mark with the log's current end, the time and the node's epoch. */
    void addMark();
}
