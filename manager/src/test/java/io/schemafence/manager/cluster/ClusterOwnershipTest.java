package io.schemafence.manager.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.manager.backup.BackupSettings;
import io.schemafence.manager.simulation.Environment;
import io.schemafence.manager.simulation.PlantedBug;
import io.schemafence.manager.simulation.SimulatedManager;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.repository.catalog.NodeIdentity;
import io.schemafence.repository.catalog.OwnershipEvents;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClusterOwnershipTest {
    private ObjectStore store = new MemoryObjectStore();
    private final FakeRing production = new FakeRing("disk", "production");

    @BeforeEach
    void claimRepository() throws InterruptedException {
        new TestManager(production).startBackup();
    }

    @Test
    void unrelatedClusterAndClonesOnOtherAddressesOrMachinesAreRefused() {
        FakeRing isolatedClone = new FakeRing("disk", "production");
        isolatedClone.nodes.forEach(node -> node.setMachineId("other"));

        new TestManager(new FakeRing("other", "production")).assertRefused("another cluster");
        new TestManager(new FakeRing("disk", "clone")).assertRefused("clone");
        new TestManager(isolatedClone).assertRefused("clone");
    }

    @Test
    void cloneIsRefusedAlthoughItListsAndReachesNodesOfTheOriginal() {
        FakeRing clone = new FakeRing("disk", "production");
        clone.nodes.get(0).setAddress("clone0");
        clone.downIndexes.addAll(List.of(1, 2));

        new TestManager(clone, production).assertRefused("clone");
    }

    @Test
    void exactCloneFromBeforeTheLastBackupIsRefused() throws InterruptedException {
        FakeRing clone = new FakeRing("disk", "production");
        clone.restartNodes(2);
        production.advanceDisks();
        new TestManager(production).discoverNodes().startBackup();

        new TestManager(clone).assertRefused("older copies");

        production.restartNodes(3);
        new TestManager(production).assertAccepted();
    }

    @Test
    void runningOriginalStopsAnExactCloneThatWasTakenForItsRestart() throws InterruptedException {
        FakeRing clone = new FakeRing("disk", "production");
        clone.restartNodes(2);
        TestManager cloneManager = new TestManager(clone).discoverNodes();
        cloneManager.startBackup();
        TestManager original = new TestManager(production);

        original.recordChanges();

        cloneManager.assertRefused("Two running clusters");
        original.assertRefused("Two running clusters");
        production.advanceDisks();
        original.adoptRepository();
        original.assertAccepted();
        cloneManager.recordChanges();
        cloneManager.assertRefused("older copies");
    }

    @Test
    void adoptionByAnExactCloneShutsOutTheOriginal() throws InterruptedException {
        FakeRing clone = new FakeRing("disk", "production");
        clone.restartNodes(2);
        TestManager original = new TestManager(production).discoverNodes();

        new TestManager(clone).adoptRepository();

        original.recordChanges();
        original.assertRefused("clone");
        new TestManager(clone).assertAccepted();
    }

    @Test
    void anySingleNodeIdentifiesTheOwner() throws InterruptedException {
        for (int index = 0; index < 3; index++) {
            production.downIndexes.addAll(List.of(0, 1, 2));
            production.downIndexes.remove(index);

            new TestManager(production).assertAccepted();
        }
    }

    @Test
    void ownerSurvivesChangesOfEveryNodeInTurnWithoutABackupBetweenThem() throws InterruptedException {
        List<Consumer<NodeState.Builder>> changes = List.of(
                node -> node.setAddress("moved-" + node.getAddress()),
                node -> node.setMachineId("new"),
                node -> node.setNodeFingerprint(node.getHostId()),
                node -> node.clearDiskMarks().addDiskMarksBuilder().setRunId(9));
        for (Consumer<NodeState.Builder> change : changes) {
            TestManager manager = new TestManager(production).discoverNodes();
            for (NodeState.Builder node : production.nodes) {
                change.accept(node);
                manager.discoverNodes().recordChanges();
            }
            long position = manager.catalog.read().position();
            manager.recordChanges();
            assertThat(manager.catalog.read().position()).isEqualTo(position);

            new TestManager(production).assertAccepted();
        }
    }

    @Test
    void ownerWithOnlyFingerprintsIsRecognizedByTheAddressesInItsNewestBackup() throws InterruptedException {
        try (Environment environment = new Environment(1, PlantedBug.NONE)) {
            new SimulatedManager(environment, BackupSettings.DEFAULT, Duration.ZERO)
                    .runBackup(TableSelection.ALL, null);
            store = environment.store;
            FakeRing original = new FakeRing("disk", "node");
            List<String> fingerprints = List.copyOf(original.connect()
                    .discoverNodes()
                    .getIdentity()
                    .indexNodes()
                    .keySet());
            environment
                    .checker
                    .openCatalog()
                    .append(
                            "test",
                            new OwnershipEvents.RepositoryAdopted(
                                    ClusterIdentity.ofFingerprints("test", fingerprints)));

            new TestManager(new FakeRing("disk", "clone")).assertRefused("clone");

            original.downIndexes.add(2);
            new TestManager(original).assertAccepted();
            assertThat(environment.checker.openCatalog().read().owner().nodes())
                    .map(NodeIdentity::address)
                    .containsExactly("node0", "node1");
            new TestManager(new FakeRing("disk", "clone")).assertRefused("clone");
        }
    }

    private final class TestManager {
        final Catalog catalog = new Catalog(store, Clock.systemUTC(), Runnable::run);
        final Cluster cluster;
        final ClusterOwnership ownership;

        TestManager(FakeRing ring, FakeRing... otherRings) {
            cluster = ring.connect(otherRings);
            ownership = new ClusterOwnership(cluster, catalog, store);
            catalog.restrictWriter(ownership);
        }

        TestManager discoverNodes() throws InterruptedException {
            cluster.discoverNodes();
            return this;
        }

        BackupId startBackup() throws InterruptedException {
            BackupId id = BackupId.generate();
            catalog.append(
                    "test",
                    new BackupEvents.BackupStarted(
                            id,
                            new BackupParameters(TableSelection.ALL, false, Duration.ofHours(1), null, new Epoch(1)),
                            ownership.identifyCluster(
                                    cluster.readMembers(), catalog.read().owner()),
                            "manager",
                            Pins.NONE));
            return id;
        }

        void recordChanges() throws InterruptedException {
            catalog.read();
            new OwnerRecorder(cluster, ownership, catalog, "manager").recordChanges();
        }

        void adoptRepository() throws InterruptedException {
            catalog.append(
                    "test",
                    new OwnershipEvents.RepositoryAdopted(
                            cluster.discoverNodes().getIdentity()));
        }

        void assertAccepted() throws InterruptedException {
            BackupId id = startBackup();
            assertThat(catalog.append("test", new RetentionEvents.HoldChanged(id, true))
                            .holds())
                    .contains(id);
        }

        void assertRefused(String expectedReason) {
            assertThatThrownBy(this::startBackup).hasMessageContainingAll(expectedReason, "repository adopt");
            assertThatThrownBy(() -> catalog.append("test", new ControlEvents.SchedulePauseChanged(true)))
                    .hasMessageContainingAll(expectedReason, "repository adopt");
            assertThat(ownership.ownsRepository(catalog.read())).isFalse();
        }
    }
}
