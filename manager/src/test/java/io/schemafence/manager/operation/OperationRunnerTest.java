package io.schemafence.manager.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.Heartbeats;
import io.schemafence.repository.catalog.Lease;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.SessionEvents;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OperationRunnerTest {
    private static final BackupId ID = BackupId.generate();

    private final ObjectStore store = new MemoryObjectStore();
    private final List<OperationRunner> runners = new ArrayList<>();
    private final TestManager holder = new TestManager("first");

    @BeforeEach
    void startOperation() {
        BackupParameters parameters =
                new BackupParameters(TableSelection.ALL, false, Duration.ofHours(1), null, new Epoch(1));
        CatalogState state = holder.catalog.append(
                "test",
                new BackupEvents.BackupStarted(
                        ID,
                        parameters,
                        ClusterIdentity.ofFingerprints("test", List.of("node")),
                        holder.runner.getManagerId(),
                        Pins.NONE));
        holder.runner.startOperation(ID, state.findLease(ID).orElseThrow(), holder::blockUntilInterrupted);
    }

    @AfterEach
    void stopOperations() {
        runners.forEach(OperationRunner::close);
    }

    @Test
    void leaseMovesOnlyAfterHeartbeatsStopAndItsFormerHolderIsInterrupted() throws InterruptedException {
        TestManager standby = new TestManager("second");
        for (int index = 0; index < 3 * OperationRunner.LEASE_POLL_COUNT; index++) {
            holder.liveness.sendHeartbeat(true);
            standby.runner.pollLeases();
        }
        assertThat(holder.holdsLease()).isTrue();

        for (int index = 0; index < OperationRunner.LEASE_POLL_COUNT; index++) {
            standby.runner.pollLeases();
        }
        assertThat(standby.holdsLease()).isTrue();
        holder.runner.pollLeases();
        assertThat(holder.stopped.await(5, TimeUnit.MINUTES)).isTrue();
    }

    @Test
    void managersWhoseHeartbeatsAreAllLateStopTakingTheLeaseFromEachOther() {
        List<TestManager> managers = List.of(holder, new TestManager("second"));
        List<Long> positions = new ArrayList<>();
        for (int heartbeatIndex = 0; heartbeatIndex < 10; heartbeatIndex++) {
            for (int pollIndex = 0; pollIndex < 3 * OperationRunner.LEASE_POLL_COUNT; pollIndex++) {
                for (TestManager manager : managers) {
                    manager.runner.pollLeases();
                    if (!manager.holdsLease() && manager.runner.hasRunningOperations()) {
                        await().atMost(Duration.ofMinutes(5)).until(() -> !manager.runner.hasRunningOperations());
                    }
                }
            }
            managers.forEach(manager -> manager.liveness.sendHeartbeat(true));
            positions.add(holder.catalog.read().position());
        }
        assertThat(positions.get(0)).isGreaterThan(1);
        assertThat(positions.subList(5, 10)).containsOnly(positions.get(5));
    }

    @Test
    void continuousBackupIsTakenOverAtTheFourthPoll() {
        BackupId id = BackupId.generate();
        SessionId sessionId = SessionId.generate(Instant.EPOCH, new Random(1));
        holder.catalog.append("test", new SessionEvents.SessionOpened(sessionId, Pins.NONE));
        holder.catalog.append(
                "test",
                state -> new BackupEvents.BackupStarted(
                        id,
                        state.getBackup(ID).parameters(),
                        state.owner(),
                        holder.runner.getManagerId(),
                        new Pins(List.of(), List.of(), List.of(sessionId))));
        TestManager standby = new TestManager("second");
        for (int index = 0; index < 3; index++) {
            standby.runner.pollLeases();
        }
        assertThat(standby.runner.runsOperation(id)).isFalse();

        standby.runner.pollLeases();

        assertThat(standby.runner.runsOperation(id)).isTrue();
        assertThat(holder.holdsLease()).isTrue();
    }

    @Test
    void restartedManagerResumesAtItsFirstPoll() {
        TestManager restarted = new TestManager("first");
        restarted.runner.pollLeases();
        assertThat(restarted.holdsLease()).isTrue();
        assertThat(holder.holdsLease()).isFalse();
        assertThat(restarted.liveness.listManagers()).containsExactly(new ManagerLiveness.ManagerStatus("first", true));
    }

    @Test
    void idleManagerIsListedAsDownWithinThirtyPollsOfItsLastHeartbeat() {
        TestManager idle = new TestManager("idle");
        for (int index = 0; index < 100; index++) {
            idle.liveness.sendHeartbeat(false);
            holder.runner.pollLeases();
            assertThat(holder.liveness.listManagers()).contains(new ManagerLiveness.ManagerStatus("idle", true));
        }

        for (int index = 0; index < 30; index++) {
            holder.runner.pollLeases();
        }

        assertThat(holder.liveness.listManagers()).contains(new ManagerLiveness.ManagerStatus("idle", false));
    }

    @Test
    void nonOwnersManagerWithTheSameNameNeitherSucceedsNorHidesTheOwnersManager() {
        TestManager standby = new TestManager("second");
        ManagerLiveness clone = new ManagerLiveness(new Heartbeats(store), "first");

        for (int index = 0; index < 30; index++) {
            clone.sendNonOwnerHeartbeat();
            standby.runner.pollLeases();
        }

        assertThat(clone.isPredecessor(holder.runner.getManagerId())).isFalse();
        assertThat(standby.liveness.isOtherManagerActive(clone.getManagerId(), 1))
                .isTrue();
        assertThat(standby.liveness.listManagers())
                .containsExactly(
                        new ManagerLiveness.ManagerStatus("first", false),
                        new ManagerLiveness.ManagerStatus("second", true));
    }

    private final class TestManager {
        final Catalog catalog = new Catalog(store, Clock.systemUTC(), Runnable::run);
        final CountDownLatch stopped = new CountDownLatch(1);
        final ManagerLiveness liveness;
        final OperationRunner runner;

        TestManager(String name) {
            liveness = new ManagerLiveness(new Heartbeats(store), name);
            liveness.sendHeartbeat(false);
            runner = new OperationRunner(catalog, liveness);
            runner.addResumer((id, state) -> Optional.of(this::blockUntilInterrupted));
            runners.add(runner);
        }

        boolean holdsLease() {
            return catalog.read().findLease(ID).orElseThrow().managerId().equals(runner.getManagerId());
        }

        void blockUntilInterrupted(Lease lease) throws InterruptedException {
            assertThat(lease.managerId()).isEqualTo(runner.getManagerId());
            try {
                new CountDownLatch(1).await();
            } finally {
                stopped.countDown();
            }
        }
    }
}
