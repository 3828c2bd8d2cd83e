package io.schemafence.repository.manifest;

import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Selects and validates the runs of a node manifest. */
public final class LogRuns {
    private LogRuns() {}

    /**
     * Returns the runs that hold the records from {@code base} to the manifest's cut.
     *
     * @throws CorruptObjectException for {@code manifestKey}, if a position in that range is in no run
     */
    public static List<LogRun> selectRuns(String manifestKey, NodeManifest manifest, TableBase base) {
        List<LogRun> runs = manifest.getLogRunsList().stream()
                .filter(run -> isReplayed(run, base, manifest.getCut()))
                .toList();
        findGap(manifest, runs, base.getReplayFrom()).ifPresent(gap -> {
            throw new CorruptObjectException(manifestKey, gap);
        });
        return runs;
    }

    /** Returns whether {@code run} has a position in (replay_from, cut]. */
    public static boolean isReplayed(LogRun run, TableBase base, LogCut cut) {
        return Math.max(run.getStart(), base.getReplayFrom()) < Math.min(run.getEnd(), cut.getPosition());
    }

    /** Returns whether a restore reads records after {@code baseEntry}, whose header describes nothing else. */
    public static boolean hasRecords(ObjectStore store, NodeManifest manifest, DataEntry baseEntry) {
        TableId tableId = TableId.fromBytes(baseEntry.getTableId());
        return manifest.getLogRunsList().stream()
                .filter(run -> isReplayed(run, baseEntry.getBase(), manifest.getCut()))
                .anyMatch(run -> !NodeManifestReader.forRun(store, run)
                        .listEntries(tableId::equals)
                        .isEmpty());
    }

    /** Returns a filter for the tables whose records in {@code run} a restore reads. */
    public static Predicate<TableId> selectTables(LogRun run, Map<TableId, TableBase> bases, LogCut cut) {
        return tableId -> {
            TableBase base = bases.get(tableId);
            return base != null && isReplayed(run, base, cut);
        };
    }

    /** Describes why {@code runs} are not contiguous from {@code start} to the manifest's cut, unless they are. */
    static Optional<String> findGap(NodeManifest manifest, List<LogRun> runs, long start) {
        if (!manifest.hasCut()) {
            return Optional.of("it has a base or a log run, but no cut");
        }
        long cut = manifest.getCut().getPosition();
        if (start > cut) {
            return Optional.of("its log starts at position " + start + ", after the cut at " + cut);
        }
        long position = runs.isEmpty() ? start : Math.min(start, runs.get(0).getStart());
        for (LogRun run : runs) {
            if (run.getStart() != position || run.getEnd() < position) {
                return Optional.of("its log run (" + run.getStart() + ", " + run.getEnd()
                        + "] does not continue from position " + position);
            }
            position = run.getEnd();
        }
        return position < cut
                ? Optional.of("its log ends at position " + position + ", before the cut at " + cut)
                : Optional.empty();
    }
}
