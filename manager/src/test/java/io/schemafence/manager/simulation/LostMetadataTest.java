package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.manager.backup.BackupSettings;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LostMetadataTest {
    @Test
    void backupFailsIfAFinishedNodesObjectsAreLostWhileAnotherUploads() throws InterruptedException {
        try (Environment environment = new Environment(1, PlantedBug.NONE)) {
            SimulatedManager manager = new SimulatedManager(environment, BackupSettings.DEFAULT, Duration.ZERO);
            IntStream.range(0, 20).forEach(index -> environment.cluster.writeRow());
            List<SimulatedNode> nodes = environment.cluster.getNodes();
            nodes.get(0).packUploadMillis = 10_000;
            ObjectStore store = environment.checker.getUncheckedStore();
            environment.scheduler.schedule(
                    5_000,
                    () -> store.delete(
                            store.list(ObjectKeys.getNodePrefix(nodes.get(1).getHostId()))
                                    .map(StoredObject::key)
                                    .toList()));

            BackupId id = manager.runBackup(TableSelection.ALL, null);

            BackupEntry backup = manager.catalog.read().getBackup(id);
            assertThat(backup.getStatus()).isEqualTo(BackupStatus.FAILED);
            assertThat(backup.findReason().orElseThrow().message()).contains("has lost object");
        }
    }
}
