package io.schemafence.cli.training;

import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RingNode;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.Repository;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.RootManifests;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/** Gives the commands of a {@link TrainingRun} something to read. */
final class TrainingBackup {
    private static final String ACTOR = "training";

    private TrainingBackup() {}

    /** Commits a backup of one node without files. */
    static void commitBackup(Repository repository) {
        BackupId id = BackupId.generate();
        HostId hostId = new HostId(UUID.randomUUID());
        Epoch epoch = new Epoch(1);
        repository
                .getCatalog()
                .append(
                        ACTOR,
                        state -> new BackupEvents.BackupStarted(
                                id,
                                new BackupParameters(TableSelection.ALL, false, Duration.ofHours(1), null, epoch),
                                ClusterIdentity.ofFingerprints(ACTOR, List.of("disk")),
                                ACTOR,
                                state.selectPins(TableSelection.ALL)));
        NodeManifest manifest = NodeManifest.newBuilder()
                .setBackupId(id.value())
                .setHostId(hostId.toBytes())
                .build();
        RootManifest root = RootManifest.newBuilder()
                .setBackupId(id.value())
                .addNodes(SavedNode.newBuilder()
                        .setNode(RingNode.newBuilder().setHostId(hostId.toBytes()))
                        .setManifest(NodeManifests.write(repository.getStore(), manifest)))
                .build();
        BackupResult result = new BackupResult(
                RootManifests.write(repository.getStore(), root),
                BackupStatus.RESTORABLE,
                epoch,
                Coverage.ALL,
                List.of(),
                0,
                0,
                0);
        repository
                .getCatalog()
                .append(ACTOR, new BackupEvents.BackupCommitted(id, ACTOR, result, null, List.of(hostId)));
    }
}
