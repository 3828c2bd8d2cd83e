package io.schemafence.plugin.snapshot;

import com.google.protobuf.Empty;
import io.schemafence.plugin.base.BasePlanner;
import io.schemafence.plugin.base.KnownBases;
import io.schemafence.plugin.memtable.MemtableCapture;
import io.schemafence.plugin.node.DrainHook;
import io.schemafence.plugin.node.OrphanedIndexFiles;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.plugin.spool.Spool;
import io.schemafence.plugin.transaction.TransactionFinisher;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.MethodTable;
import io.schemafence.protocol.plugin.PinnedDefinitions;
import io.schemafence.protocol.plugin.PinnedDefinitionsRequest;
import io.schemafence.protocol.plugin.PinnedEntries;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.SnapshotEntriesRequest;
import io.schemafence.protocol.selection.TableSelection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongSupplier;
import org.apache.cassandra.concurrent.ScheduledExecutors;

/** Serves the snapshot calls. */
public final class SnapshotHandlers implements AutoCloseable {
    private static final long DRAIN_TIMEOUT_SECONDS = 20;

    private final String instanceId;
    private final SchemaConverter converter;
    private final SnapshotProcedure procedure;
    private final RawSchemaDump rawSchema;
    private final Snapshots snapshots;
    private final MemtableCapture memtables;
    private final BasePlanner planner;
    private final DrainHook drainHook = DrainHook.createPreDrainHook(this::releasePins);

    /** A call holds the read lock while it can have pins that its snapshot has not taken over. */
    private final StampedLock pinningLock = new StampedLock();

    public SnapshotHandlers(
            String instanceId,
            Path spoolDirectory,
            SchemaConverter converter,
            BasePlanner planner,
            OrphanedIndexFiles indexFiles) {
        this.instanceId = instanceId;
        this.converter = converter;
        LongSupplier handles = new AtomicLong()::incrementAndGet;
        SstablePinner sstables = new SstablePinner(handles, indexFiles);
        memtables = new MemtableCapture(new Spool(spoolDirectory), handles);
        this.planner = planner;
        procedure =
                new SnapshotProcedure(memtables, sstables, new CutProcedure(planner, sstables, memtables), converter);
        rawSchema = new RawSchemaDump(sstables, converter, spoolDirectory);
        snapshots = Snapshots.start(memtables, planner, indexFiles);
        drainHook.registerHook();
    }

    /** A drained node deletes no file, and takes an obsolete SSTable for live if its directory is then moved. */
    private void releasePins() {
        snapshots.endSnapshotsForDrain();
        planner.releaseAdditions();
        try {
            long stamp = pinningLock.tryWriteLock(DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            if (stamp == 0) {
                throw new TimeoutException("A snapshot did not stop within " + DRAIN_TIMEOUT_SECONDS + " s");
            }
            pinningLock.unlockWrite(stamp);
            // Each release has queued its deletion on this executor, which has one thread.
            ScheduledExecutors.nonPeriodicTasks.submit(() -> {}).get(DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException | RuntimeException e) {
            PluginThreads.logFailure(
                    "Obsolete SSTables may remain until the node starts again in the same directories", e);
        }
    }

    private <T> T callWithPinningLock(Callable<T> call) throws Exception {
        long stamp = pinningLock.readLock();
        try {
            return call.call();
        } finally {
            pinningLock.unlockRead(stamp);
        }
    }

    public void register(MethodTable methods, TransactionFinisher transactions) {
        methods.register(PluginMethods.FINISH_TRANSACTIONS, request -> {
            TableSelection selection = TableSelection.parse(
                    request.getIncludesList(), request.getExcludesList(), request.getAlternativesList());
            return transactions.finishTransactions(
                    metadata -> TableFilters.listTables(
                            metadata.schema, TableFilters.createFilter(metadata.schema, selection, false)),
                    request.getSkipAccord(),
                    Duration.ofMillis(request.getTimeoutMillis()));
        });
        methods.register(PluginMethods.CREATE_SNAPSHOT, request -> callWithPinningLock(() -> createSnapshot(request)));
        methods.register(PluginMethods.LIST_FALLBACK_TABLES, planner::listFallbackTables);
        methods.register(PluginMethods.DESCRIBE_ENTRIES, this::describeEntries);
        methods.register(PluginMethods.GET_DEFINITIONS, this::getDefinitions);
        methods.register(
                PluginMethods.DUMP_RAW_SCHEMA,
                request -> callWithPinningLock(
                        () -> rawSchema.dumpSchema(snapshots.renewSnapshot(new AttemptId(request.getAttemptId())))));
        methods.register(PluginMethods.RELEASE_ENTRIES, request -> {
            request.getHandlesList()
                    .forEach(snapshots.renewSnapshot(new AttemptId(request.getAttemptId()))::releaseEntry);
            return Empty.getDefaultInstance();
        });
        methods.register(PluginMethods.DISCARD_IMAGES, request -> {
            memtables.removeAllImages();
            return Empty.getDefaultInstance();
        });
        methods.register(PluginMethods.RENEW_SNAPSHOT, request -> {
            snapshots.renewSnapshot(new AttemptId(request.getAttemptId()));
            return Empty.getDefaultInstance();
        });
        methods.register(PluginMethods.END_SNAPSHOT, request -> {
            snapshots.endSnapshot(new AttemptId(request.getAttemptId()));
            return Empty.getDefaultInstance();
        });
    }

    private PinnedSnapshot createSnapshot(CreateSnapshotRequest request) {
        if (request.getLeaseMillis() <= 0) {
            throw new IllegalArgumentException("lease_millis must be positive, but is " + request.getLeaseMillis());
        }
        // Before the attempt exists, so that the agent can repeat it with all of its bases.
        KnownBases bases = planner.registerBases(request.getCut());
        Snapshot candidate = new Snapshot(request);
        Snapshot snapshot = snapshots.addIfAbsent(new AttemptId(request.getAttemptId()), candidate);
        if (snapshot == candidate) {
            fillSnapshot(snapshot, bases);
        }
        PinnedSnapshot result = snapshot.getResult().join();
        snapshot.checkActive();
        snapshot.renewLease();
        return result;
    }

    private void fillSnapshot(Snapshot snapshot, KnownBases bases) {
        try {
            snapshot.checkActive();
            PinnedSnapshot result = procedure
                    .pinTables(snapshot, bases)
                    .setInstanceId(instanceId)
                    .build();
            snapshot.renewLease();
            snapshot.getResult().complete(result);
        } catch (RuntimeException | Error e) {
            snapshot.fail(e);
        }
    }

    private PinnedEntries describeEntries(SnapshotEntriesRequest request) {
        if (request.getHandlesCount() > PluginMethods.MAX_DESCRIBED_ENTRIES) {
            throw new IllegalArgumentException("%d handles exceed the limit of %d"
                    .formatted(request.getHandlesCount(), PluginMethods.MAX_DESCRIBED_ENTRIES));
        }
        Snapshot snapshot = snapshots.renewSnapshot(new AttemptId(request.getAttemptId()));
        return PinnedEntries.newBuilder()
                .addAllEntries(request.getHandlesList().stream()
                        .map(snapshot::describeEntry)
                        .toList())
                .build();
    }

    private PinnedDefinitions getDefinitions(PinnedDefinitionsRequest request) {
        Snapshot snapshot = snapshots.renewSnapshot(new AttemptId(request.getAttemptId()));
        return PinnedDefinitions.newBuilder()
                .addAllTables(request.getTableIdsList().stream()
                        .map(tableId -> snapshot.getDefinition(
                                TableId.fromBytes(tableId).value()))
                        .map(pinned -> converter.convertStandaloneTable(pinned.keyspace(), pinned.table()))
                        .toList())
                .build();
    }

    @Override
    public void close() {
        drainHook.close();
        snapshots.close();
        procedure.close();
    }
}
