package io.schemafence.agent.log;

import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.log.LogStatus;
import io.schemafence.protocol.log.SizedSeries;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The runs of the node's current log whose writes the repository has acknowledged. Thread-safe. */
public interface StoredLog {
    /** A run, with its packs and its segment. See {@link RunObjects}. */
    record StoredRun(LogRun run, List<SizedSeries> objects) {}

    /** Keeps the runs of one log from being dropped until it is closed. */
    interface RunLease extends AutoCloseable {
        String getLogId();

        /** Returns the position after which every record is in a retained run, or will be in a later one. */
        LogPosition getStart();

        /** Returns the contiguous runs that were stored when the lease began. */
        List<StoredRun> listRuns();

        /**
         * Stores the log up to {@code cut} at once, and returns {@link #listRuns} followed by the runs that reach it.
         *
         * @throws IOException if the log has ended before {@code cut} could be read
         * @throws io.schemafence.store.StoreException if a write fails; the log continues
         */
        List<StoredRun> awaitRuns(LogCut cut) throws IOException, InterruptedException;

        /** After {@link #awaitRuns}, returns the position of each table's last oversized update, which the runs lack. */
        Map<TableId, LogPosition> listSkippedUpdates();

        @Override
        void close();
    }

    /** Applies the session, the selections and the rate cap of {@code request}, without waiting for an upload. */
    void configureLog(ConfigureLogRequest request);

    /** Returns empty unless a log is being stored. */
    Optional<RunLease> leaseRuns();

    /** Lets later leases omit the runs of {@code logId} that end at or before {@code position}. */
    void dropRunsBefore(String logId, LogPosition position);

    /** Returns the uncompressed bytes of each table in the runs that end after its position. Only the largest tables of each run count. */
    Map<TableId, Long> getTableUsage(Map<TableId, LogPosition> positions);

    /** Returns the IDs of the sessions under which a run is being written or merged. */
    Set<String> listWritingSessions();

    /** Returns the fields that describe the log, and none that describes bases. */
    LogStatus getStatus();

    /** Returns whether there is no log, or it has not been read to its end for some seconds, so that a cut would be slow. */
    boolean isBehind();
}
