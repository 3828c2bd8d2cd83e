package io.schemafence.repository.manifest;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectStore;
import java.nio.ByteBuffer;
import java.nio.ShortBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/** Selects and validates the runs of a node manifest. */
public final class LogRuns {
    /** Bounds the size of a manifest. A run with more tables affects much of the node in any case. */
    private static final int MAX_HASHED_TABLE_COUNT = 512;

    private LogRuns() {}

    /** Returns {@code run} with the hashes of {@code tableIds}, which are all tables that it has records of, unless they are many. */
    public static LogRun addTableHashes(LogRun run, Set<TableId> tableIds) {
        if (tableIds.size() > MAX_HASHED_TABLE_COUNT) {
            return run;
        }
        ByteBuffer hashes = ByteBuffer.allocate(Short.BYTES * tableIds.size());
        tableIds.forEach(tableId -> hashes.putShort(computeHash(tableId)));
        return run.toBuilder()
                .setTableHashes(ByteString.copyFrom(hashes.flip()))
                .build();
    }

    /** Returns false only if the manifest alone shows that {@code run} has no record of the table, so that its loss is harmless. */
    public static boolean mayHaveRecords(LogRun run, TableId tableId) {
        ShortBuffer hashes = run.getTableHashes().asReadOnlyByteBuffer().asShortBuffer();
        short hash = computeHash(tableId);
        return !run.hasTableHashes() || IntStream.range(0, hashes.limit()).anyMatch(index -> hashes.get(index) == hash);
    }

    /**
     * Estimates the share of {@code tableIds} in the entries of {@code runs}, from the manifest alone. It is 1 without entries.
     * A run without hashes counts as one of the fewest tables that have none.
     */
    public static double estimateSelectedFraction(List<LogRun> runs, Set<TableId> tableIds) {
        Set<Short> selectedHashes = tableIds.stream().map(LogRuns::computeHash).collect(Collectors.toSet());
        long entryCount = 0;
        long selectedCount = 0;
        for (LogRun run : runs) {
            if (run.hasTableHashes()) {
                ShortBuffer hashes = run.getTableHashes().asReadOnlyByteBuffer().asShortBuffer();
                entryCount += hashes.limit();
                selectedCount += IntStream.range(0, hashes.limit())
                        .filter(index -> selectedHashes.contains(hashes.get(index)))
                        .count();
            } else if (run.hasIndex()) {
                entryCount += MAX_HASHED_TABLE_COUNT;
                selectedCount += Math.min(MAX_HASHED_TABLE_COUNT, tableIds.size());
            }
        }
        return entryCount == 0 ? 1 : (double) selectedCount / (double) entryCount;
    }

    private static short computeHash(TableId tableId) {
        CRC32 checksum = new CRC32();
        checksum.update(tableId.toBytes().asReadOnlyByteBuffer());
        return (short) checksum.getValue();
    }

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
                .filter(run -> isReplayed(run, baseEntry.getBase(), manifest.getCut()) && mayHaveRecords(run, tableId))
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
