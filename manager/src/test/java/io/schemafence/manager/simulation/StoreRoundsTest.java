package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.manager.backup.BackupSettings;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.catalog.LogPolicy;
import io.schemafence.repository.catalog.RetentionEvents;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Counts the store requests that a continuous backup or recovery point makes one after another. Each takes the same
 * virtual time, and everything else next to none. An agent makes one for its log's tail, its manifest and its audit.
 */
class StoreRoundsTest {
    private static final long REQUEST_MILLIS = 100;
    private static final int MAX_ROUND_COUNT = 7;

    @ParameterizedTest
    @ValueSource(ints = {3, 120})
    void backupAfterASchemaChange(int nodeCount) throws InterruptedException {
        try (Environment environment = new Environment(1, PlantedBug.NONE, nodeCount)) {
            SimulatedManager manager = startManager(environment);
            long startMillis = environment.scheduler.getTimeMillis();

            BackupId id = manager.runBackup(TableSelection.ALL, null);

            assertThat((environment.scheduler.getTimeMillis() - startMillis) / REQUEST_MILLIS)
                    .isEqualTo(MAX_ROUND_COUNT);
            assertThat(manager.catalog.read().getBackup(id).requireResult().coverage())
                    .isEqualTo(Coverage.ALL);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 120})
    void pointAfterASchemaChange(int nodeCount) throws InterruptedException {
        try (Environment environment = new Environment(1, PlantedBug.NONE, nodeCount)) {
            SimulatedManager manager = startManager(environment);
            manager.takeDuePoint();
            environment.scheduler.sleep(30_000);
            environment.cluster.changeSchema();

            manager.takeDuePoint();

            assertThat(environment.getCounts()).containsEntry("point", 2L);
            assertThat(manager.lastPointMillis / REQUEST_MILLIS).isEqualTo(MAX_ROUND_COUNT);
        }
    }

    @Test
    void snapshotsAreRepeatedIfAnotherRecordTakesThePositionOfTheStartRecord() throws InterruptedException {
        try (Environment environment = new Environment(1, PlantedBug.NONE)) {
            SimulatedManager manager = startManager(environment);
            BackupId pinnedId = manager.catalog.read().listBackups().get(0).id();
            environment.checker.openCatalog().append("operator", new RetentionEvents.HoldChanged(pinnedId, true));
            environment.cluster.getNodes().forEach(node -> node.attemptCount = 0);

            BackupId id = manager.runBackup(TableSelection.ALL, null);

            assertThat(manager.catalog.read().getBackup(id).isRestorable()).isTrue();
            assertThat(environment.cluster.getNodes()).allMatch(node -> node.attemptCount == 2);
        }
    }

    private static SimulatedManager startManager(Environment environment) throws InterruptedException {
        SimulatedManager manager = new SimulatedManager(environment, BackupSettings.DEFAULT, Duration.ZERO);
        environment.logPolicy = new LogPolicy(Duration.ofHours(1), List.of(), Duration.ofHours(1));
        environment.cluster.writeRow();
        manager.startLogs();
        environment.scheduler.sleep(2_000);
        environment.fixedStoreMillis = REQUEST_MILLIS;
        for (SimulatedNode node : environment.cluster.getNodes()) {
            node.snapshotMillis = 1;
            node.packUploadMillis = REQUEST_MILLIS;
            node.manifestMillis = REQUEST_MILLIS;
            node.auditMillis = REQUEST_MILLIS;
        }
        environment.cluster.changeSchema();
        return manager;
    }
}
