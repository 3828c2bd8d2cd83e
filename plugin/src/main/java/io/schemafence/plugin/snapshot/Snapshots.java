package io.schemafence.plugin.snapshot;

import com.google.protobuf.Empty;
import io.schemafence.plugin.memtable.MemtableCapture;
import io.schemafence.plugin.node.PluginDirectory;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.plugin.spool.Spool;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.MethodTable;
import io.schemafence.protocol.plugin.PinnedDefinitions;
import io.schemafence.protocol.plugin.PinnedDefinitionsRequest;
import io.schemafence.protocol.plugin.PinnedEntries;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.SnapshotEntriesRequest;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Serves the snapshot calls, and ends a snapshot whose lease expires or whose node runs low on disk space. */
public final class Snapshots implements AutoCloseable {
    private final Map<String, Snapshot> snapshots = new ConcurrentHashMap<>();
    private final ScheduledExecutorService monitor =
            Executors.newSingleThreadScheduledExecutor(PluginThreads.createFactory("lease"));
    private final String instanceId;
    private final SchemaConverter converter;
    private final CaptureWorkers workers;
    private final SnapshotProcedure procedure;
    private final RawSchemaDump rawSchema;

    private Snapshots(String instanceId, Path spoolDirectory, SchemaConverter converter) {
        this.instanceId = instanceId;
        this.converter = converter;
        LongSupplier handles = new AtomicLong()::incrementAndGet;
        SstablePinner sstables = new SstablePinner(handles);
        workers = new CaptureWorkers(new MemtableCapture(new Spool(spoolDirectory), handles), sstables);
        procedure = new SnapshotProcedure(workers, converter);
        rawSchema = new RawSchemaDump(sstables, converter, spoolDirectory);
    }

    public static Snapshots start(String instanceId, Path spoolDirectory, SchemaConverter converter) {
        Snapshots snapshots = new Snapshots(instanceId, spoolDirectory, converter);
        var unused = snapshots.monitor.scheduleWithFixedDelay(snapshots::enforceLimits, 1, 1, TimeUnit.SECONDS);
        return snapshots;
    }

    public void register(MethodTable methods) {
        methods.register(PluginMethods.CREATE_SNAPSHOT, this::createSnapshot);
        methods.register(PluginMethods.DESCRIBE_ENTRIES, this::describeEntries);
        methods.register(PluginMethods.GET_DEFINITIONS, this::getDefinitions);
        methods.register(
                PluginMethods.DUMP_RAW_SCHEMA, request -> rawSchema.dumpSchema(renewSnapshot(request.getAttemptId())));
        methods.register(PluginMethods.RELEASE_ENTRIES, request -> {
            request.getHandlesList().forEach(renewSnapshot(request.getAttemptId())::releaseEntry);
            return Empty.getDefaultInstance();
        });
        methods.register(PluginMethods.RENEW_SNAPSHOT, request -> {
            renewSnapshot(request.getAttemptId());
            return Empty.getDefaultInstance();
        });
        methods.register(PluginMethods.END_SNAPSHOT, request -> {
            endSnapshot(request.getAttemptId());
            return Empty.getDefaultInstance();
        });
    }

    private PinnedSnapshot createSnapshot(CreateSnapshotRequest request) {
        if (request.getAttemptId().isEmpty() || request.getLeaseMillis() <= 0) {
            throw new IllegalArgumentException("attempt_id must not be empty and lease_millis must be positive");
        }
        Snapshot candidate = new Snapshot(request);
        Snapshot known = snapshots.putIfAbsent(request.getAttemptId(), candidate);
        if (known == null) {
            fillSnapshot(candidate);
        }
        Snapshot snapshot = known == null ? candidate : known;
        PinnedSnapshot result = snapshot.getResult().join();
        snapshot.checkActive();
        snapshot.renewLease();
        return result;
    }

    private void fillSnapshot(Snapshot snapshot) {
        try {
            if (monitor.isShutdown()) {
                throw new PluginException(CallStatus.Code.UNAVAILABLE, "The plugin is being replaced");
            }
            endIfDiskIsLow(snapshot);
            snapshot.checkActive();
            PinnedSnapshot result =
                    procedure.pinTables(snapshot).setInstanceId(instanceId).build();
            snapshot.renewLease();
            snapshot.getResult().complete(result);
        } catch (RuntimeException | Error e) {
            snapshot.fail(e);
        }
    }

    private PinnedEntries describeEntries(SnapshotEntriesRequest request) {
        if (request.getHandlesCount() > PluginMethods.MAXIMUM_DESCRIBED_ENTRIES) {
            throw new IllegalArgumentException("%d handles exceed the limit of %d"
                    .formatted(request.getHandlesCount(), PluginMethods.MAXIMUM_DESCRIBED_ENTRIES));
        }
        Snapshot snapshot = renewSnapshot(request.getAttemptId());
        return PinnedEntries.newBuilder()
                .addAllEntries(request.getHandlesList().stream()
                        .map(snapshot::describeEntry)
                        .toList())
                .build();
    }

    private PinnedDefinitions getDefinitions(PinnedDefinitionsRequest request) {
        Snapshot snapshot = renewSnapshot(request.getAttemptId());
        return PinnedDefinitions.newBuilder()
                .addAllTables(request.getTableIdsList().stream()
                        .map(tableId -> snapshot.getDefinition(
                                TableId.fromBytes(tableId).value()))
                        .map(pinned -> converter.convertStandaloneTable(pinned.keyspace(), pinned.table()))
                        .toList())
                .build();
    }

    private Snapshot renewSnapshot(String attemptId) {
        Snapshot snapshot = snapshots.get(attemptId);
        if (snapshot == null) {
            throw createEndedError(attemptId);
        }
        snapshot.checkActive();
        snapshot.renewLease();
        return snapshot;
    }

    private void endSnapshot(String attemptId) {
        Snapshot snapshot = snapshots.remove(attemptId);
        if (snapshot != null) {
            snapshot.end(createEndedError(attemptId));
        }
    }

    private void enforceLimits() {
        try {
            snapshots.forEach((attemptId, snapshot) -> {
                if (snapshot.isLeaseExpired()) {
                    endSnapshot(attemptId);
                } else if (snapshot.isActive()) {
                    endIfDiskIsLow(snapshot);
                }
            });
            workers.removeUnusedImages();
        } catch (RuntimeException | Error e) {
            // An exception would cancel the periodic task.
            PluginThreads.logFailure("Cannot check the snapshots' leases", e);
        }
    }

    private void endIfDiskIsLow(Snapshot snapshot) {
        long minimumBytes = snapshot.getRequest().getMinimumFreeBytes();
        for (Path directory : PluginDirectory.getDataDirectories()) {
            long usableBytes = directory.toFile().getUsableSpace();
            if (usableBytes < minimumBytes) {
                workers.invalidateImages();
                snapshot.end(new PluginException(
                        CallStatus.Code.RESOURCE_EXHAUSTED,
                        "Data directory %s has %d bytes of free space, below the minimum of %d"
                                .formatted(directory, usableBytes, minimumBytes)));
            }
        }
    }

    private static PluginException createEndedError(String attemptId) {
        return new PluginException(
                CallStatus.Code.NOT_FOUND,
                "Snapshot " + attemptId + " does not exist: it was ended, its lease expired, or the node restarted");
    }

    @Override
    public void close() {
        monitor.shutdown();
        snapshots.keySet().forEach(this::endSnapshot);
        workers.close();
    }
}
