package io.schemafence.manager.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.format.KeyspaceDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplicationMappingTest {
    private static final KeyspaceDefinition KEYSPACE = KeyspaceDefinition.newBuilder()
            .setName("shop")
            .putReplication("class", "org.apache.cassandra.locator.NetworkTopologyStrategy")
            .putReplication("east", "3")
            .putReplication("west", "1")
            .build();

    @Test
    void refusesARenameThatDiscardsAReplicationFactor() {
        assertThat(findProblems(Map.of("west", "east"), Map.of()))
                .singleElement()
                .asString()
                .contains("--replication east=FACTOR");
    }

    @Test
    void acceptsANewNameASwapAndAnExplicitFactor() {
        assertThat(findProblems(Map.of("west", "north"), Map.of())).isEmpty();
        assertThat(findProblems(Map.of("west", "east", "east", "west"), Map.of()))
                .isEmpty();
        assertThat(findProblems(Map.of("west", "east"), Map.of("east", 3))).isEmpty();
    }

    private static List<String> findProblems(Map<String, String> datacenters, Map<String, Integer> replication) {
        Findings findings = new Findings();
        ReplicationMapping.checkRenamesAreDistinct(
                KEYSPACE,
                new RestoreRequest(
                        "latest", List.of(), List.of(), Map.of(), datacenters, replication, null, Set.of(), 0),
                findings);
        return findings.getProblems();
    }
}
