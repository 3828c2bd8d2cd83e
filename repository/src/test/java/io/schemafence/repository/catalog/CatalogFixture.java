package io.schemafence.repository.catalog;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;

/** A catalog in memory, with short forms of its records. */
public final class CatalogFixture {
    public static final String MANAGER = "manager-1";
    public static final Reason REASON = new Reason(ReasonCode.INTERNAL_ERROR, "Requested by the test");
    public static final ClusterIdentity CLUSTER =
            ClusterIdentity.ofFingerprints("production", List.of("disk-1", "disk-2"));
    public static final List<HostId> HOSTS = IntStream.rangeClosed(1, 3)
            .mapToObj(index -> new HostId(new UUID(0, index)))
            .toList();

    private final ObjectStore store = new MemoryObjectStore();
    private final Random idRandom = new Random(1);
    private final Catalog catalog = openCatalog(store);

    public static Catalog openCatalog(ObjectStore store) {
        return new Catalog(store, Clock.systemUTC(), Runnable::run);
    }

    public ObjectStore getStore() {
        return store;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public CatalogState append(CatalogEvent event) {
        return catalog.append("tester", event);
    }

    public BackupEvents.BackupStarted createStart(
            TableSelection selection, ClusterIdentity cluster, ScheduleSlot slot) {
        return new BackupEvents.BackupStarted(
                BackupId.generate(Instant.ofEpochSecond(idRandom.nextInt(1 << 30)), idRandom),
                new BackupParameters(selection, false, Duration.ofHours(1), slot, new Epoch(5)),
                cluster,
                MANAGER,
                catalog.read().selectPins(selection));
    }

    public BackupId startBackup(TableSelection selection) {
        BackupEvents.BackupStarted start = createStart(selection, CLUSTER, null);
        append(start);
        return start.id();
    }

    public BackupId takeBackup(TableSelection selection, HostId... missingHosts) {
        BackupId id = startBackup(selection);
        append(createCommit(id, BackupStatus.RESTORABLE, List.of(missingHosts)));
        return id;
    }

    public RestoreId startRestore(BackupId backupId, String... renamedTargets) {
        RestoreId id = RestoreId.generate(Instant.EPOCH, idRandom);
        append(new RestoreEvents.RestoreStarted(
                id,
                backupId,
                CLUSTER,
                MANAGER,
                ByteString.copyFromUtf8("plan"),
                new RestoreScope(1, 0, 0, List.of(), false, null, List.of(renamedTargets)),
                RestoreProgress.createInitial(List.of(), List.of())));
        return id;
    }

    public static CatalogEvent createCommit(BackupId id, BackupStatus status, List<HostId> missingHosts) {
        return createCommit(
                id,
                status,
                missingHosts,
                BlobReference.newBuilder()
                        .setKey(ObjectKeys.createBackupKey(id, "root"))
                        .build());
    }

    public static CatalogEvent createCommit(
            BackupId id, BackupStatus status, List<HostId> missingHosts, BlobReference root, SessionId... sessions) {
        BackupResult result = new BackupResult(
                root,
                status,
                status == BackupStatus.DATA_ONLY ? null : new Epoch(7),
                Coverage.QUORUM,
                missingHosts.stream()
                        .map(host -> new BackupResult.MissingHost(host, "node"))
                        .toList(),
                100,
                10,
                0);
        return new BackupEvents.BackupCommitted(
                id,
                MANAGER,
                result,
                status == BackupStatus.RESTORABLE ? null : REASON,
                HOSTS.stream().filter(host -> !missingHosts.contains(host)).toList(),
                List.of(sessions));
    }
}
