package io.schemafence.manager.restore.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.manager.restore.ring.Ring;
import io.schemafence.protocol.agent.SizeRatios;
import io.schemafence.protocol.agent.SourceDescription;
import io.schemafence.protocol.fill.KeyspacePlacement;
import io.schemafence.protocol.fill.RingDescription;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SourceSizesTest {
    private static final HostId FIRST = new HostId(new UUID(0, 1));
    private static final HostId SECOND = new HostId(new UUID(0, 2));
    private static final TableId INSERTED = new TableId(new UUID(0, 1));
    private static final TableId OVERWRITTEN = new TableId(new UUID(0, 2));

    private final SourceSizes sizes =
            new SourceSizes(createRoot(), List.of(createTable(INSERTED), createTable(OVERWRITTEN)), createRing());

    @Test
    void eachTokenWeighsTheMeanOfItsSavedReplicas() {
        sizes.addDescription(
                FIRST, describeTables(100, 100).setRestoredBytes(2000).build());
        sizes.addDescription(
                SECOND, describeTables(300, 0).setRestoredBytes(3000).build());

        Map<HostId, SourceSizes.NodeLoad> loads = sizes.estimateLoads(Map.of());

        assertThat(loads.get(FIRST).getBytes(1)).isEqualTo(50 * 10);
        assertThat(loads.get(FIRST).sources()).containsExactly(FIRST);
        assertThat(loads.get(SECOND).getBytes(1)).isEqualTo(50 * 10 + 100 * (10 + 30) / 2);
        assertThat(sizes.estimateLoads(Map.of(SECOND.toString(), FIRST.toString()))
                        .get(SECOND)
                        .getBytes(1))
                .isEqualTo(150 * 10);
        assertThat(sizes.getMaxTableBytes()).isEqualTo(Map.of(INSERTED, 300L, OVERWRITTEN, 100L));
        assertThat(sizes.getSourceBytes()).isEqualTo(Map.of(FIRST, 200L, SECOND, 300L));
    }

    @Test
    void sortSpaceIncludesTheUpdatesThatTheMergeDiscards() {
        SourceDescription.Builder description = describeTables(1, 1);
        description
                .addLogSortsBuilder()
                .setSourceTableId(INSERTED.toBytes())
                .setExpectedBytes(2000)
                .setRequiredBytes(3000);
        description
                .addLogSortsBuilder()
                .setSourceTableId(OVERWRITTEN.toBytes())
                .setExpectedBytes(1000)
                .setRequiredBytes(1500);
        sizes.addDescription(FIRST, description.build());

        assertThat(sizes.computeLogSortBytes(SizeRatios.getDefaultInstance())).isEqualTo(1000);
        assertThat(sizes.computeLogSortBytes(SizeRatios.newBuilder()
                        .putTableRatios(OVERWRITTEN.toString(), 0.1)
                        .build()))
                .isEqualTo(1400);
    }

    private static SourceDescription.Builder describeTables(long firstBytes, long secondBytes) {
        return SourceDescription.newBuilder().addTableBytes(firstBytes).addTableBytes(secondBytes);
    }

    private static SourceSizes.Table createTable(TableId id) {
        return new SourceSizes.Table(
                "shop", "shop", TableDefinition.newBuilder().setId(id.toBytes()).build());
    }

    /** The first node has saved the tokens up to 200, and the second those from 100 to 200. */
    private static RootManifest createRoot() {
        RootManifest.Builder root = RootManifest.newBuilder();
        KeyspaceOwnership.Builder ownership = root.addOwnershipBuilder().addKeyspaces("shop");
        Map.of(FIRST, 0, SECOND, 100).forEach((hostId, start) -> {
            root.addNodesBuilder().getNodeBuilder().setHostId(hostId.toBytes());
            ownership.addNodesBuilder().setHostId(hostId.toBytes()).addRanges(TokenRanges.createRange(start, 200));
        });
        return root.build();
    }

    /** The first node gets the tokens up to 50, and the second those from 50 to 200. */
    private static Ring createRing() {
        RingDescription.Builder ring = RingDescription.newBuilder();
        List.of(FIRST, SECOND).forEach(hostId -> ring.addMembersBuilder().setHostId(hostId.toBytes()));
        KeyspacePlacement.Builder placement = ring.addPlacementsBuilder().addKeyspaces("shop");
        placement.addRangesBuilder().setRange(TokenRanges.createRange(0, 50)).addNodeIndexes(0);
        placement.addRangesBuilder().setRange(TokenRanges.createRange(50, 200)).addNodeIndexes(1);
        return new Ring(ring.build(), Set.of());
    }
}
