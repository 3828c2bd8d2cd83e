package io.schemafence.manager.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.fill.RestoreProtocol;
import io.schemafence.protocol.format.DataGapReport;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.repository.coverage.UncountedReplica;
import java.util.List;
import org.junit.jupiter.api.Test;

class SavedReplicaTest {
    @Test
    void nodeWithThePluginOfAnEarlierVersionDoesNotCount() {
        NodeState.Builder state = NodeState.newBuilder()
                .setHostId(ByteString.copyFrom(new byte[16]))
                .setDataGaps(DataGapReport.newBuilder().setEpoch(1));
        PlacementHistory history = PlacementHistory.getDefaultInstance();
        assertThat(SavedReplica.findGaps(state.build(), history)).containsExactly(SavedReplica.UNCHECKED);
        assertThat(SavedReplica.isProvisional(state.build(), history)).isFalse();
        assertThat(GapAlerts.findReplicas(List.of(state.build())))
                .singleElement()
                .extracting(UncountedReplica::remedy)
                .asString()
                .contains("upgrade");

        state.setPluginProtocolVersion(RestoreProtocol.VERSION);
        assertThat(SavedReplica.findGaps(state.build(), history)).isEmpty();
    }
}
