package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.CatalogFaultException;
import io.schemafence.repository.catalog.CatalogRepair;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When simulated agents store their logs, and when sessions open and close. */
class LogControlTest {
    private final Environment environment = new Environment(1, PlantedBug.NONE);
    private final List<SimulatedNode> nodes = environment.cluster.getNodes();
    private final SimulatedManager manager = startManager("original", Duration.ZERO);

    @BeforeEach
    void startLogs() throws InterruptedException {
        manager.publishLogPolicy(true);
        manager.controlLogs(Duration.ofSeconds(2));
        assertThat(getOpenSessions()).as("sessions before the first backup").isEmpty();
        environment.cluster.writeRow();
        manager.runBackup(TableSelection.ALL, null);
        manager.controlLogs(Duration.ofSeconds(1));
        assertThat(countRunningLogs()).isEqualTo(nodes.size());
    }

    @AfterEach
    void closeEnvironment() {
        environment.close();
    }

    @Test
    void silentAgentKeepsSessionsOpenOnlyUntilItsTimeout() throws InterruptedException {
        nodes.get(4).reachable = false;
        manager.runBackup(TableSelection.ALL, null);
        Set<SessionId> first = getOpenSessions();

        manager.controlLogs(Duration.ofSeconds(20));
        assertThat(getOpenSessions()).containsAll(first);

        manager.controlLogs(Duration.ofSeconds(45));
        assertThat(getOpenSessions()).doesNotContainAnyElementsOf(first).hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void adoptionStopsTheFormerOwnersLogs() throws InterruptedException {
        SimulatedManager adopter = startManager("clone", Duration.ZERO);
        adopter.adoptRepository();
        adopter.publishLogPolicy(true);
        adopter.runBackup(TableSelection.ALL, null);
        adopter.controlLogs(Duration.ofSeconds(1));

        manager.controlLogs(Duration.ofSeconds(3));

        assertThat(getOpenSessions()).as("the adopter's session").hasSize(1);
        assertThat(countRunningLogs()).isZero();
    }

    @Test
    void rollbackStopsTheLogsUntilTheRepair() throws InterruptedException {
        Set<SessionId> first = getOpenSessions();
        ObjectStore store = environment.checker.getUncheckedStore();
        environment.checker.stopChecks();
        List<StoredObject> older = store.list("").toList();
        manager.catalog.append("operator", new ControlEvents.RateLimitChanged(1L));
        store.delete(store.list("")
                .filter(object -> !older.contains(object))
                .map(StoredObject::key)
                .toList());
        assertThatThrownBy(manager.catalog::read).isInstanceOf(CatalogFaultException.class);

        environment.scheduler.sleep(10_000);
        var unused = manager.logController.configureAgents();
        environment.scheduler.sleep(1_000);
        assertThat(countRunningLogs()).isZero();

        CatalogRepair repair = new CatalogRepair(store, Clock.systemUTC());
        assertThat(repair.relinkRecords()).isEmpty();
        repair.acceptLoss("operator", "rollback");
        manager.publishLogPolicy(true);
        manager.controlLogs(Duration.ofSeconds(1));
        assertThat(countRunningLogs()).isEqualTo(nodes.size());
        assertThat(getOpenSessions()).hasSize(1).doesNotContainAnyElementsOf(first);
    }

    @Test
    void sessionsRotateAfterOneFromAClockThatIsAhead() throws InterruptedException {
        SimulatedManager ahead = startManager("original", Duration.ofDays(365));
        ahead.controlLogs(Duration.ofSeconds(1));
        SessionId future = manager.catalog.read().sessions().findNewest().orElseThrow();
        assertThat(future.value()).startsWith("session-2028");

        manager.controlLogs(Duration.ofSeconds(3));

        assertThat(manager.catalog.read().sessions().findNewest().orElseThrow().getTime())
                .isEqualTo(future.getTime().plusSeconds(1));
    }

    @Test
    void noSessionOpensWhileABackupRuns() throws InterruptedException {
        Set<SessionId> first = getOpenSessions();
        nodes.forEach(node -> node.snapshotMillis = 3_500);
        environment.scheduler.startTask(() -> {
            try {
                manager.runBackup(TableSelection.ALL, null);
            } catch (InterruptedException e) {
                throw new AssertionError("Nothing interrupts a simulated task", e);
            }
        });

        manager.controlLogs(Duration.ofSeconds(3));
        assertThat(getOpenSessions()).isEqualTo(first);

        manager.controlLogs(Duration.ofSeconds(2));
        assertThat(getOpenSessions()).isNotEqualTo(first);
    }

    private SimulatedManager startManager(String machineId, Duration clockSkew) {
        SimulatedManager started = new SimulatedManager(environment, RandomScenario.SETTINGS, clockSkew);
        started.network.machineId = machineId;
        return started;
    }

    private long countRunningLogs() {
        return nodes.stream().filter(node -> node.agent.log.isRunning()).count();
    }

    private Set<SessionId> getOpenSessions() {
        return environment.checker.openCatalog().read().sessions().open().keySet();
    }
}
