package io.schemafence.testkit.density;

import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.manifest.RootManifests;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes a real catalog and real manifests for hourly backups of generated nodes. */
final class RepositoryGenerator {
    private static final String ACTOR = "generator";

    private RepositoryGenerator() {}

    /** Returns the backups, oldest first. */
    static List<BackupId> generateRepository(PlaceholderStore store, RepositoryShape shape) {
        SplittableRandom random = new SplittableRandom(1);
        List<BackupId> ids = IntStream.range(0, shape.backupCount())
                .mapToObj(hour ->
                        BackupId.generate(Instant.parse("2027-01-01T00:00:00Z").plus(Duration.ofHours(hour)), random))
                .toList();
        List<HostId> hostIds = Stream.generate(() -> new HostId(new UUID(random.nextLong(), random.nextLong())))
                .limit(shape.nodeCount())
                .toList();
        List<List<SavedNode>> manifestsByNode = hostIds.parallelStream()
                .map(hostId -> new NodeManifestGenerator(hostId, shape, ids).writeManifests(store))
                .toList();

        Catalog catalog = new Catalog(store, Clock.systemUTC(), Runnable::run);
        BackupParameters parameters =
                new BackupParameters(TableSelection.ALL, false, Duration.ofHours(1), null, new Epoch(1));
        long totalBytes = (long) shape.nodeCount() * shape.packCount() * NodeManifestGenerator.PACK_SIZE;
        for (int index = 0; index < ids.size(); index++) {
            BackupId id = ids.get(index);
            catalog.append(
                    ACTOR,
                    state -> new BackupEvents.BackupStarted(
                            id,
                            parameters,
                            ClusterIdentity.ofFingerprints("generated", List.of("disk")),
                            ACTOR,
                            state.selectPins(TableSelection.ALL)));
            RootManifest.Builder root = RootManifest.newBuilder().setBackupId(id.value());
            for (List<SavedNode> manifests : manifestsByNode) {
                root.addNodes(manifests.get(index));
            }
            BackupResult result = new BackupResult(
                    RootManifests.write(store, root.build()),
                    BackupStatus.RESTORABLE,
                    new Epoch(1),
                    Coverage.ALL,
                    List.of(),
                    totalBytes,
                    totalBytes / NodeManifestGenerator.LIVE_UPLOAD_COUNT,
                    0);
            long position = catalog.append(ACTOR, new BackupEvents.BackupCommitted(id, ACTOR, result, null, hostIds))
                    .position();
            catalog.append(ACTOR, new RetentionEvents.CleanupFinished(position, true, 0));
        }
        return ids;
    }
}
