package io.schemafence.manager.simulation;

import static com.google.common.base.Verify.verify;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.RootManifests;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Checks that, without faults, needed sessions stay open and all others close. It leaves continuous backup off. */
record LogRecoveryCheck(Environment environment, SimulatedManager manager) {
    /** The newest, and its predecessor until the agents have answered. */
    private static final int MAX_UNNEEDED_SESSION_COUNT = 2;

    void checkSessions() throws InterruptedException {
        manager.publishLogPolicy(true);
        for (int round = 0; round < 3; round++) {
            environment.cluster.writeRow();
            runControl(3);
        }
        Set<String> keys = Set.copyOf(listNodeKeys());
        runControl(5);
        verify(keys.containsAll(listNodeKeys()), "idle agents have stored their bases again");

        BackupId id = manager.runBackup(TableSelection.ALL, null);
        long cutCount = RootManifests.read(
                        environment.store,
                        manager.catalog.read().getBackup(id).requireResult().rootManifest())
                .getNodesList()
                .stream()
                .filter(node -> NodeManifests.read(environment.store, node.getManifest())
                        .hasCut())
                .count();
        verify(cutCount == SimulatedCluster.NODE_COUNT, "only %s nodes used their logs after the faults", cutCount);

        runControl(2);
        verify(getOpenSessions().size() <= MAX_UNNEEDED_SESSION_COUNT, "sessions %s stay open", getOpenSessions());

        manager.publishLogPolicy(false);
        runControl(2);
        verify(getOpenSessions().isEmpty(), "sessions %s stay open without continuous backup", getOpenSessions());
        verify(
                environment.cluster.getNodes().stream().noneMatch(node -> node.agent.log.isRunning()),
                "an agent still stores its log");
    }

    private void runControl(int seconds) throws InterruptedException {
        manager.controlLogs(Duration.ofSeconds(seconds));
        manager.runCleanup(false);
    }

    private List<String> listNodeKeys() {
        return environment.checker.listWrittenKeys().stream()
                .filter(key -> key.startsWith("nodes/"))
                .toList();
    }

    private Set<SessionId> getOpenSessions() {
        return manager.catalog.read().sessions().open().keySet();
    }
}
