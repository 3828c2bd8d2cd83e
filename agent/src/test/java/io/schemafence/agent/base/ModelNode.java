package io.schemafence.agent.base;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Joiner;
import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.log.CutResult;
import io.schemafence.protocol.log.FallbackCause;
import io.schemafence.protocol.log.FallbackTables;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.MethodTable;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.PinnedEntries;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PinnedSstable;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.SnapshotEntriesRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Serves the plugin's snapshot calls for tables whose rows are numbers. An SSTable is a text file, and a pin flushes. */
final class ModelNode {
    static final HostId HOST_ID = new HostId(new UUID(1, 1));

    final Table first = new Table(new TableId(new UUID(0, 1)), true);
    final Table second = new Table(new TableId(new UUID(0, 2)), true);
    final Table counters = new Table(new TableId(new UUID(0, 3)), false);
    final List<Table> tables = List.of(first, second, counters);

    /** Runs once, between the next snapshot and its response. */
    final AtomicReference<Runnable> afterSnapshot = new AtomicReference<>(() -> {});

    /** A snapshot that pins one of these tables fails. */
    final Set<Table> failingTables = ConcurrentHashMap.newKeySet();

    /** The bases that requests have listed. */
    final AtomicInteger listedBaseCount = new AtomicInteger();

    /** The registered bases, by version. */
    final Map<Long, Map<ByteString, TableBase>> versions = new ConcurrentHashMap<>();

    /** The base of each of these tables is reported as about to expire. */
    final Set<Table> expiringTables = ConcurrentHashMap.newKeySet();

    /** A planted fault: each extension of a base lacks its newest SSTable. */
    volatile boolean omitsAddedSstable;

    private final Path directory;
    private final ModelLog log;
    private final Ticker ticker;
    private final List<TableId> tableIdsByHandle = new CopyOnWriteArrayList<>();

    ModelNode(Path directory, ModelLog log, Ticker ticker) {
        this.directory = directory;
        this.log = log;
        this.ticker = ticker;
    }

    final class Table {
        final TableId id;
        final Set<Long> rows = new TreeSet<>();
        private final boolean eligible;
        private final List<Long> memtable = new ArrayList<>();
        private final List<Long> handles = new ArrayList<>();
        private final List<Long> addedHandles = new ArrayList<>();
        private long generation;

        private Table(TableId id, boolean eligible) {
            this.id = id;
            this.eligible = eligible;
        }

        void writeRow() {
            long row = log.appendRecord(id);
            rows.add(row);
            memtable.add(row);
        }

        /** Adds a row that is not in the log, in an SSTable that can join a base. */
        void streamRow() {
            generation++;
            rows.add(-generation);
            writeSstable(List.of(-generation));
            addedHandles.add(Iterables.getLast(handles));
        }

        /** Adds a row that only a new base can have. */
        void importRow() {
            streamRow();
            releaseAddedSstables();
        }

        /** Invalidates the base and keeps the rows, as a cleanup does. */
        void endGeneration() {
            generation++;
            releaseAddedSstables();
        }

        void releaseAddedSstables() {
            addedHandles.clear();
        }

        void compactRows() {
            handles.clear();
            memtable.clear();
            writeSstable(rows);
        }

        void truncateRows() {
            generation++;
            releaseAddedSstables();
            rows.clear();
            memtable.clear();
            handles.clear();
        }

        void corruptSstable() {
            writeComponent(handles.get(0), "Digest.crc32", "1");
        }

        private List<Long> pinSstables() {
            checkState(!failingTables.contains(this), "cannot snapshot table %s", id);
            if (!memtable.isEmpty()) {
                writeSstable(memtable);
                memtable.clear();
            }
            return handles;
        }

        private void writeSstable(Collection<Long> content) {
            long handle = tableIdsByHandle.size();
            tableIdsByHandle.add(id);
            handles.add(handle);
            String data = Joiner.on('\n').join(content) + "\n";
            writeComponent(handle, "Data.db", data);
            writeComponent(
                    handle,
                    "Digest.crc32",
                    Long.toString(Hashing.crc32()
                            .hashString(data, StandardCharsets.UTF_8)
                            .padToLong()));
        }

        private Optional<TableBase> findValidBase(Map<ByteString, TableBase> bases) {
            return Optional.ofNullable(bases.get(id.toBytes()))
                    .filter(base -> generation - base.getGeneration() <= addedHandles.size());
        }

        private void extendBase(TableBase base, PinnedSnapshot.Builder snapshot, CutResult.Builder result) {
            int count = (int) (generation - base.getGeneration());
            if (count > 0) {
                snapshot.addTableIds(id.toBytes());
                result.addReusedTableIds(id.toBytes());
                snapshot.addAllHandles(Lists.reverse(addedHandles).subList(omitsAddedSstable ? 1 : 0, count));
                result.addBaseEntries(describeBase(this).toBuilder()
                        .setBase(base.toBuilder()
                                .setGeneration(generation)
                                .setAddedSstableCount(base.getAddedSstableCount() + count)));
            }
        }
    }

    MethodTable createMethods() {
        MethodTable methods = new MethodTable();
        methods.register(
                PluginMethods.GET_NODE_STATE,
                request -> NodeState.newBuilder()
                        .setPluginBackupProtocolVersion(BackupProtocol.VERSION)
                        .setHostId(HOST_ID.toBytes())
                        .build());
        methods.register(PluginMethods.CREATE_SNAPSHOT, this::createSnapshot);
        methods.register(PluginMethods.LIST_FALLBACK_TABLES, this::listFallbackTables);
        methods.register(PluginMethods.DESCRIBE_ENTRIES, this::describeEntries);
        methods.register(PluginMethods.RELEASE_ENTRIES, request -> Empty.getDefaultInstance());
        methods.register(PluginMethods.RENEW_SNAPSHOT, request -> Empty.getDefaultInstance());
        methods.register(PluginMethods.END_SNAPSHOT, request -> Empty.getDefaultInstance());
        return methods;
    }

    private Map<ByteString, TableBase> registerBases(CutRequest request) {
        long previous = request.getPreviousBaseVersion();
        if (previous != 0 && !versions.containsKey(previous)) {
            throw new PluginException(CallStatus.Code.ABORTED, "unknown version " + previous);
        }
        Map<ByteString, TableBase> bases = new HashMap<>(previous == 0 ? Map.of() : versions.get(previous));
        request.getRemovedTableIdsList().forEach(bases::remove);
        request.getKnownBasesList().forEach(known -> bases.put(known.getTableId(), known.getBase()));
        listedBaseCount.addAndGet(request.getKnownBasesCount());
        versions.put(request.getBaseVersion(), Map.copyOf(bases));
        return bases;
    }

    /** The includes are table IDs. */
    private PinnedSnapshot createSnapshot(CreateSnapshotRequest request) {
        Map<ByteString, TableBase> unusedBases = registerBases(request.getCut());
        PinnedSnapshot.Builder snapshot =
                PinnedSnapshot.newBuilder().setInstanceId("instance").setReady(true);
        boolean isCut = request.getCut().getLogId().equals(log.getEnd().getLogId());
        CutResult.Builder result = CutResult.newBuilder().setCut(log.getEnd());
        for (Table table : tables) {
            if (request.getIncludesList().contains(table.id.toString())
                    || request.getCut().getRefreshTableIdsList().contains(table.id.toBytes())) {
                Optional<TableBase> base = table.findValidBase(unusedBases);
                if (isCut && base.isPresent()) {
                    table.extendBase(base.get(), snapshot, result);
                    result.setReusedTableCount(result.getReusedTableCount() + 1);
                    unusedBases.remove(table.id.toBytes());
                } else {
                    snapshot.addTableIds(table.id.toBytes());
                    snapshot.addAllHandles(table.pinSstables());
                    result.addAllBaseEntries(table.eligible ? List.of(describeBase(table)) : List.of());
                }
            }
        }
        result.addAllUnusedBaseTableIds(unusedBases.keySet());
        afterSnapshot.getAndSet(() -> {}).run();
        return (isCut ? snapshot.setCutResult(result) : snapshot).build();
    }

    private DataEntry describeBase(Table table) {
        return DataEntry.newBuilder()
                .setTableId(table.id.toBytes())
                .setKind(DataEntry.Kind.TABLE_BASE)
                .setBase(TableBase.newBuilder()
                        .setGeneration(table.generation)
                        .setReplayFrom(log.getEnd().getPosition())
                        .setPinnedAtNanos(ticker.read()))
                .build();
    }

    private FallbackTables listFallbackTables(CutRequest request) {
        Map<ByteString, TableBase> bases = registerBases(request);
        FallbackTables.Builder fallbacks =
                FallbackTables.newBuilder().setEnd(log.getEnd().toBuilder().setMonotonicNanos(ticker.read()));
        for (Table table : tables) {
            Optional<TableBase> base = table.findValidBase(bases);
            if (base.isPresent() && expiringTables.contains(table)) {
                fallbacks.addExpiringTableIds(table.id.toBytes());
            }
            if (base.isPresent() && base.get().getGeneration() != table.generation) {
                fallbacks.addExtendedTableIds(table.id.toBytes());
            } else if (base.isEmpty()) {
                fallbacks
                        .addTablesBuilder()
                        .setTableId(table.id.toBytes())
                        .setCause(
                                table.eligible
                                        ? FallbackCause.FALLBACK_CAUSE_NO_BASE
                                        : FallbackCause.FALLBACK_CAUSE_COUNTER);
            }
        }
        return fallbacks.build();
    }

    private PinnedEntries describeEntries(SnapshotEntriesRequest request) {
        PinnedEntries.Builder entries = PinnedEntries.newBuilder();
        for (long handle : request.getHandlesList()) {
            entries.addEntriesBuilder()
                    .setHandle(handle)
                    .setTableId(tableIdsByHandle.get((int) handle).toBytes())
                    .setSstable(PinnedSstable.newBuilder()
                            .setDirectory(directory.toString())
                            .setName("oa-" + handle)
                            .addAllComponents(List.of("Data.db", "Digest.crc32")));
        }
        return entries.build();
    }

    private void writeComponent(long handle, String component, String content) {
        try {
            Files.writeString(directory.resolve("oa-" + handle + "-" + component), content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
