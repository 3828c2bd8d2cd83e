package io.schemafence.plugin.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.plugin.InventoryChange;
import io.schemafence.protocol.plugin.SstableSummary;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TableInventoryTest {
    private final TableInventory inventory = new TableInventory();

    @Test
    void onlyARecordedRemovalExplainsAMissingSstable() {
        inventory.applyChange(createAddition(1).build());
        inventory.applyChange(createAddition(2).build());
        assertThat(inventory.findLostSstables(Set.of(1L, 2L, 3L))).isEmpty();
        assertThat(inventory.findLostSstables(Set.of(2L, 3L))).contains("the SSTables with the IDs 1 (10 bytes)");

        inventory.applyChange(createAddition(3).addRemovedFingerprints(1).build());

        assertThat(inventory.findLostSstables(Set.of(2L, 3L))).isEmpty();
    }

    @Test
    void onlyANewSstableWithTheOldestUnflushedWriteIsTheReplay() {
        inventory.applyChange(createAddition(1)
                .setUnflushed(true)
                .setUnflushedMinTimestamp(100)
                .build());

        assertThat(inventory.needsReplay()).isTrue();
        assertThat(inventory.isReplayedBy(2, 100)).isTrue();
        assertThat(inventory.isReplayedBy(2, 101)).isFalse();
        assertThat(inventory.isReplayedBy(1, 50)).isFalse();
    }

    @Test
    void onlyALaterTruncationDiscardsTheRecord() {
        inventory.applyChange(createAddition(1).setTimeMillis(100).build());

        assertThat(inventory.isTruncated(99)).isFalse();
        assertThat(inventory.isTruncated(101)).isTrue();
    }

    @Test
    void tableThatTheNodeHasForgottenIsALossOnlyWithData() {
        inventory.applyChange(InventoryChange.newBuilder().setEpoch(5).build());
        assertThat(inventory.hasDataAfter(4)).isFalse();

        inventory.applyChange(createAddition(1).setEpoch(5).build());

        assertThat(inventory.hasDataAfter(4)).isTrue();
        assertThat(inventory.hasDataAfter(5)).isFalse();
    }

    private static InventoryChange.Builder createAddition(int id) {
        return InventoryChange.newBuilder()
                .addAdded(SstableSummary.newBuilder()
                        .setFingerprint(id)
                        .setId(Integer.toString(id))
                        .setSize(10));
    }
}
