package io.schemafence.repository.coverage;

import static io.schemafence.repository.catalog.CatalogFixture.HOSTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.protocol.format.KeyspaceCoverage;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SavedCoverageCacheTest {
    private final SavedCoverageCache cache = new SavedCoverageCache(createManifest());

    @Test
    void onlyTablesWithTheSameReplicasAndProblemsShareAResult() {
        assertThat(findRanges("shop", 1)).isEqualTo(TokenRanges.WHOLE_RING).isSameAs(findRanges("logs", 2));
        assertThat(findRanges("shop", 3).asRanges()).isEmpty();
        assertThat(findRanges("unknown", 4)).isEqualTo(TokenRanges.WHOLE_RING);
    }

    private ImmutableRangeSet<Long> findRanges(String keyspace, int tableIndex) {
        return cache.findRangesAtRisk(keyspace, createTableId(tableIndex), Set.of(HOSTS.get(0)));
    }

    private static TableId createTableId(int index) {
        return new TableId(new UUID(0, index));
    }

    /** Three replicas, of which the second has a problem with tables 1 and 2. */
    private static RootManifest createManifest() {
        List<TokenRange> ring = TokenRanges.toRanges(TokenRanges.WHOLE_RING);
        List<String> keyspaces = List.of("shop", "logs");
        RootManifest.Builder root = RootManifest.newBuilder();
        KeyspaceOwnership.Builder ownership = root.addOwnershipBuilder().addAllKeyspaces(keyspaces);
        KeyspaceCoverage.Builder coverage = root.addKeyspaceCoverageBuilder().addAllKeyspaces(keyspaces);
        for (HostId host : HOSTS) {
            ownership.addNodesBuilder().setHostId(host.toBytes()).addAllRanges(ring);
            coverage.addHostIds(host.toBytes());
        }
        coverage.addQuorumsBuilder()
                .addAllRanges(ring)
                .addAllNodeIndexes(List.of(0, 1, 2))
                .setRequiredCount(2);
        for (int index = 1; index <= 2; index++) {
            root.addTableProblemsBuilder()
                    .setTableId(createTableId(index).toBytes())
                    .setHostId(HOSTS.get(1).toBytes());
        }
        return root.build();
    }
}
