package io.schemafence.plugin.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.MoreCollectors;
import io.schemafence.plugin.replica.CrashLedger.Peer;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.CrashLedgerFile;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.cassandra.schema.TableId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CrashLedgerTest {
    private static final TableId TABLE = TableId.fromUUID(new UUID(0, 1));
    private static final TableId OTHER_TABLE = TableId.fromUUID(new UUID(0, 2));
    private static final Peer RUNNING = createLivePeer(100, 100);
    private static final Peer UNREACHABLE = new Peer(100, 100, 1, false, false, false);

    private CrashLedger ledger = new CrashLedger(CrashLedgerFile.getDefaultInstance());

    @BeforeEach
    void observeRunningPeers() {
        ledger.observePeers(Map.of(2, RUNNING, 3, RUNNING), false);
    }

    @Test
    void peerSurvivesItsDrainedRestartButNotItsCrash() {
        restartAfterCrash();
        ledger.observePeers(Map.of(2, createLivePeer(200, 0), 3, createLivePeer(200, 0)), true);
        assertThat(getSurvivorIds(TABLE)).isEmpty();
        assertThat(ledger.hasUnconfirmedPeers()).isTrue();

        ledger.observePeers(Map.of(2, createLivePeer(200, 100), 3, createLivePeer(200, 200)), true);
        assertThat(getSurvivorIds(TABLE)).containsExactly(2);
        assertThat(ledger.hasUnconfirmedPeers()).isFalse();
    }

    @Test
    void gossipStateFromBeforeTheCrashConfirmsNoPeer() {
        restartAfterCrash();
        Peer stale = new Peer(100, 100, 7, true, false, false);
        ledger.observePeers(Map.of(2, stale, 3, stale), true);
        ledger.observePeers(Map.of(2, stale, 3, new Peer(100, 100, 8, true, false, false)), true);

        assertThat(getSurvivorIds(TABLE)).containsExactly(3);
    }

    @Test
    void peerThatWasDownAtTheCrashIsNoSurvivorUntilTheTableIsRepaired() {
        ledger.observePeers(Map.of(2, RUNNING, 3, UNREACHABLE), false);
        restartAfterCrash();
        observeRunningPeers();
        ledger.closeRanges(OTHER_TABLE, TokenRanges.WHOLE_RING);
        restartAfterCrash();
        observeRunningPeers();

        assertThat(getSurvivorIds(TABLE)).containsExactly(2);
        assertThat(getSurvivorIds(OTHER_TABLE)).containsExactlyInAnyOrder(2, 3);
    }

    @Test
    void crashesBeforeGossipHasSettledKeepTheSurvivors() {
        restartAfterCrash();
        ledger.observePeers(Map.of(), true);
        restartAfterCrash();
        ledger.observePeers(Map.of(2, RUNNING, 3, UNREACHABLE), true);
        restartAfterCrash();
        observeRunningPeers();

        assertThat(getSurvivorIds(TABLE)).containsExactlyInAnyOrder(2, 3);
    }

    @Test
    void survivalOfALaterCrashDoesNotConfirmAnEarlierOne() {
        restartAfterCrash();
        ledger.observePeers(Map.of(2, RUNNING, 3, createLivePeer(200, 0)), true);
        restartAfterCrash();
        ledger.observePeers(Map.of(2, RUNNING, 3, createLivePeer(200, 200)), true);

        assertThat(getSurvivorIds(TABLE)).containsExactly(2);
    }

    private void restartAfterCrash() {
        ledger = new CrashLedger(ledger.toStored().build());
        ledger.recordCrash(Maps.asMap(Set.of(TABLE, OTHER_TABLE), id -> TokenRanges.WHOLE_RING));
    }

    private Set<Integer> getSurvivorIds(TableId table) {
        return ledger.getTableIdsByGap().entrySet().stream()
                .filter(group -> group.getValue().contains(table))
                .collect(MoreCollectors.onlyElement())
                .getKey()
                .survivorIds();
    }

    private static Peer createLivePeer(int generation, int baseGeneration) {
        return new Peer(generation, baseGeneration, 1, true, false, true);
    }
}
