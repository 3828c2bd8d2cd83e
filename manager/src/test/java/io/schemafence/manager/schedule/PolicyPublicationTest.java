package io.schemafence.manager.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogRepair;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.catalog.Heartbeats;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.RetentionPolicy;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.time.Clock;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PolicyPublicationTest {
    private final ObjectStore store = new MemoryObjectStore();
    private final Catalog catalog = new Catalog(store, Clock.systemUTC(), Runnable::run);
    private final Heartbeats heartbeats = new Heartbeats(store);

    @BeforeEach
    void addBackups() {
        for (int index = 0; index < 4; index++) {
            BackupId id = BackupId.generate();
            catalog.append(
                    "tester",
                    new BackupEvents.BackupStarted(
                            id,
                            new BackupParameters(TableSelection.ALL, false, Duration.ofHours(1), null, new Epoch(1)),
                            ClusterIdentity.ofFingerprints("test", List.of("node")),
                            "first-0",
                            Pins.NONE));
            BlobReference root = BlobReference.newBuilder()
                    .setKey(ObjectKeys.createBackupKey(id, "root"))
                    .build();
            catalog.append(
                    "first-0",
                    new BackupEvents.BackupCommitted(
                            id,
                            "first-0",
                            new BackupResult(
                                    root, BackupStatus.RESTORABLE, new Epoch(1), Coverage.ALL, List.of(), 0, 0, 0),
                            null,
                            List.of()));
        }
    }

    @Test
    void managerWithAHeartbeatStopsExpiryUntilItHasPublished() {
        heartbeats.sendHeartbeat("second-0");
        RetentionService first = createService("first-0", 1, true);
        assertThat(first.applyPolicies("tester", false)).isEmpty();
        assertThat(first.findMismatch(catalog.read()).orElseThrow()).contains("second has not published");

        createService("second-0", 3, true).publishPolicy();
        assertThat(first.applyPolicies("tester", false)).hasSize(1);

        createService("second-1", 1, true).publishPolicy();
        assertThat(first.applyPolicies("tester", false)).hasSize(2);
        assertThat(first.findMismatch(catalog.read())).isEmpty();
    }

    @Test
    void managerOfAnotherClusterPublishesNothing() {
        createService("drill-0", 1, false).publishPolicy();
        assertThat(catalog.read().managerPolicies()).isEmpty();
    }

    @Test
    void runningManagerPublishesAgainAfterItIsForgotten() {
        RetentionService first = createService("first-0", 1, true);
        first.publishPolicy();
        assertThatThrownBy(() -> first.forgetManager("tester", "frist", current -> false))
                .hasMessageContaining("the managers are [first]");

        first.forgetManager("tester", "first", current -> false);
        assertThat(catalog.read().managerPolicies()).isEmpty();
        first.publishPolicy();
        assertThat(catalog.read().managerPolicies()).containsOnlyKeys("first");
    }

    @Test
    void repeatedForgetKeepsTheInheritedPolicy() {
        RetentionService first = createService("first-0", 1, true);
        first.publishPolicy();
        createService("second-0", 1, true).publishPolicy();
        createService("second@20-0", 4, true).publishPolicy();
        first.forgetManager("tester", "second", current -> false);

        assertThatThrownBy(() -> first.forgetManager("tester", "second", current -> false))
                .hasMessageContaining("the managers are [first, second@20]");
        assertThat(first.applyPolicies("tester", false)).isEmpty();
    }

    @Test
    void policyFromBeforeARollbackExpiresNothingAfterTheRepair() {
        RetentionService first = createService("first-0", 1, true);
        first.publishPolicy();
        createService("second-0", 1, true).publishPolicy();
        List<String> olderKeys = listKeys();
        RetentionService second = createService("second-1", 3, true);
        second.publishPolicy();
        store.delete(listKeys().stream().filter(key -> !olderKeys.contains(key)).toList());
        CatalogRepair repair = new CatalogRepair(store, Clock.systemUTC());
        assertThat(repair.relinkRecords()).isEmpty();
        repair.acceptLoss("tester", "rollback");

        assertThat(first.applyPolicies("tester", false)).isEmpty();
        assertThat(first.findMismatch(catalog.read()).orElseThrow()).contains("second has not published");

        second.publishPolicy();
        assertThat(first.applyPolicies("tester", false))
                .as("while a hold may be lost")
                .isEmpty();

        first.forgetManager("tester", ManagerPolicy.REPAIR_NAME, current -> false);
        assertThat(first.applyPolicies("tester", false)).hasSize(1);
    }

    private List<String> listKeys() {
        return store.list("").map(StoredObject::key).toList();
    }

    private RetentionService createService(String managerId, int keptCount, boolean isOwner) {
        return new RetentionService(
                catalog,
                heartbeats,
                state -> isOwner,
                managerId,
                new ManagerPolicy(true, new RetentionPolicy(keptCount, 0, 0, 0, 0, ZoneOffset.UTC), List.of()));
    }
}
