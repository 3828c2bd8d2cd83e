package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.manager.backup.BackupSettings;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.RestoreEvents;
import io.schemafence.repository.catalog.RestoreProgress;
import io.schemafence.repository.catalog.RestoreScope;
import io.schemafence.repository.pack.Blobs;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PausedBackupTest {
    @Test
    void backupNamesATableThatAnotherManagerDroppedDuringAPause() throws InterruptedException {
        try (Environment environment = new Environment(1, PlantedBug.NONE)) {
            SimulatedManager paused = new SimulatedManager(environment, BackupSettings.DEFAULT, Duration.ZERO);
            SimulatedManager other = new SimulatedManager(environment, BackupSettings.DEFAULT, Duration.ZERO);
            BackupId sourceId = paused.runBackup(TableSelection.ALL, null);
            environment.scheduler.startTask(() -> {
                while (paused.catalog.getCachedState().leases().isEmpty()) {
                    other.process.sleep(1);
                }
                paused.process.pause(3_000);
                other.catalog.append("operator", createReplacement(other, sourceId));
            });

            BackupId id = paused.runBackup(TableSelection.ALL, null);

            assertThat(paused.catalog.read().getBackup(id).findReason())
                    .hasValueSatisfying(reason -> assertThat(reason.message()).contains("shop.absent", "had dropped"));
        }
    }

    /** Returns the start of a restore that replaces a table that the simulated cluster lacks. */
    private static RestoreEvents.RestoreStarted createReplacement(SimulatedManager manager, BackupId sourceId) {
        RestorePlan.Builder plan = RestorePlan.newBuilder();
        plan.addTablesBuilder()
                .setAction(TablePlan.Action.REPLACE)
                .getTargetBuilder()
                .setKeyspace("shop")
                .setName("absent");
        return new RestoreEvents.RestoreStarted(
                RestoreId.parse("restore-20270101T000000Z-000001"),
                sourceId,
                manager.catalog.read().owner(),
                "manager",
                ByteString.copyFrom(Blobs.compress(plan.build().toByteArray())),
                new RestoreScope(1, 0, 1, List.of("shop.absent")),
                RestoreProgress.createInitial(List.of(), List.of()));
    }
}
