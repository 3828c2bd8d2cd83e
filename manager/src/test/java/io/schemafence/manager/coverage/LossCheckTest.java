package io.schemafence.manager.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.repository.catalog.DataLosses;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LossCheckTest {
    private final RootManifest.Builder root = RootManifest.newBuilder();

    /** Both nodes replicate {@code shared}, and only the first {@code single}. */
    @BeforeEach
    void addNodes() {
        KeyspaceOwnership.Builder shared = root.addOwnershipBuilder().addKeyspaces("shared");
        for (String name : List.of("first", "second")) {
            ByteString hostId = ByteString.copyFromUtf8(name);
            root.addNodesBuilder().getNodeBuilder().setHostId(hostId);
            shared.addNodesBuilder().setHostId(hostId).addRanges(TokenRanges.createRange(0, 100));
        }
        root.addOwnershipBuilder().addKeyspaces("single").addNodes(shared.getNodes(0));
    }

    @Test
    void lossCountsOnlyWhereNoOtherReplicaIsIntact() {
        assertThat(findLosses()).isEqualTo(DataLosses.NONE);
        addLoss(1);
        assertThat(findLosses().keyspacesByLossId().values()).containsExactly(List.of());
        addLoss(0);
        assertThat(findLosses().keyspacesByLossId().values())
                .containsExactly(List.of("shared", "single"), List.of("shared"));
        root.getNodesBuilder(1).clearDataGaps().clearLossId();
        assertThat(findLosses().keyspacesByLossId().values()).containsExactly(List.of("single"));
    }

    @Test
    void uncheckedNodeCountsOnlyAsASoleReplica() {
        root.getNodesBuilder(1).addDataGaps(SavedReplica.UNCHECKED);
        assertThat(findLosses().unchecked()).isFalse();
        root.getNodesBuilder(0).addDataGaps(SavedReplica.UNCHECKED);
        assertThat(findLosses().unchecked()).isTrue();
    }

    @Test
    void lossOfRolesCountsOnlyWithAuthentication() {
        root.getOwnershipBuilder(1).setKeyspaces(0, "system_auth");
        addLoss(0);
        assertThat(findLosses().keyspacesByLossId().values()).containsExactly(List.of());
        root.getNodesBuilder(0).setRequiresAuthentication(true);
        assertThat(findLosses().keyspacesByLossId().values()).containsExactly(List.of("system_auth"));
    }

    private void addLoss(int nodeIndex) {
        root.getNodesBuilder(nodeIndex)
                .setLossId(nodeIndex + 1L)
                .addDataGapsBuilder()
                .setCause(DataGap.Cause.FILES_LOST)
                .addKeyspaces("shared")
                .addRanges(TokenRanges.createRange(0, 100));
    }

    private DataLosses findLosses() {
        return LossCheck.findLosses(root.build());
    }
}
