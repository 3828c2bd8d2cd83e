package io.schemafence.manager.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.manager.backup.BackupSettings;
import io.schemafence.manager.operation.ManagerLiveness;
import io.schemafence.manager.simulation.Environment;
import io.schemafence.manager.simulation.PlantedBug;
import io.schemafence.manager.simulation.SimulatedManager;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.Heartbeats;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.repository.catalog.RetentionPolicy;
import io.schemafence.repository.catalog.ScheduleSlot;
import io.schemafence.store.MemoryObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionServiceTest {
    @Test
    void managerWithoutAPublishedPolicyBlocksExpiryOnlyIfItIsTheOwners() throws InterruptedException {
        try (Environment environment = new Environment(1, PlantedBug.NONE)) {
            SimulatedManager manager = new SimulatedManager(environment, BackupSettings.DEFAULT, Duration.ZERO);
            BackupId older = manager.runBackup(TableSelection.ALL, new ScheduleSlot("hourly", Instant.EPOCH));
            manager.runBackup(TableSelection.ALL, new ScheduleSlot("hourly", Instant.ofEpochSecond(3600)));
            Catalog catalog = environment.checker.openCatalog();
            catalog.read();
            Heartbeats heartbeats = new Heartbeats(new MemoryObjectStore());
            RetentionService retention = new RetentionService(
                    catalog,
                    heartbeats,
                    state -> true,
                    "first-1",
                    new ManagerPolicy(true, new RetentionPolicy(1, 0, 0, 0, 0, ZoneId.of("UTC")), List.of("hourly")));
            retention.publishPolicy();
            ManagerLiveness second = new ManagerLiveness(heartbeats, "second");

            second.sendNonOwnerHeartbeat();
            assertThat(retention.applyPolicies("test", true)).containsExactly(older);

            second.sendHeartbeat(false);
            assertThat(retention.applyPolicies("test", true)).isEmpty();
        }
    }
}
