package io.schemafence.acceptance.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.SchemaMethods;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Polling;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A CMS member that skips entries to reach a bulk entry needs them in its local log, or it fails to answer commits. */
class LaggingCmsMemberIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> {});
        cluster.executeDdl(
                "CREATE KEYSPACE bulk WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
    }

    @Test
    void memberThatCatchesUpThroughASnapshotRecordsTheBulkEntries() {
        CassandraNode member = cluster.getNode(2);
        long startEpoch = member.getEpoch();
        member.blockLogReplication();
        // A peer with two snapshots after the member's epoch sends the newer snapshot instead of entries.
        commitBulkEntry("first");
        commitBulkEntry("second");

        cluster.clearMessageFilters();
        cluster.awaitSchemaAgreement();
        cluster.executeOnNode(2, ConsistencyLevel.ONE, "CREATE TYPE bulk.after_snapshot (id int)");

        assertLocalLogIsContinuous(startEpoch);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberWhoseReplicaLacksTheSkippedEntriesRecordsThem(boolean hasPartialRow) {
        CassandraNode member = cluster.getNode(2);
        long startEpoch = member.getEpoch();
        member.blockVerbs(
                "TCM_REPLICATION",
                "TCM_NOTIFY_REQ",
                "TCM_FETCH_CMS_LOG_RSP",
                "TCM_FETCH_PEER_LOG_RSP",
                "PAXOS_COMMIT_REQ",
                "HINT_REQ");
        commitStatements(List.of("CREATE TYPE bulk.skipped_" + hasPartialRow + " (id int)"));
        if (hasPartialRow) {
            // The read repair of this query gives the member only the selected column.
            cluster.executeOnNode(
                    1,
                    ConsistencyLevel.ALL,
                    "SELECT kind FROM system_cluster_metadata.distributed_metadata_log WHERE epoch = ?",
                    cluster.getNode(1).getEpoch());
        }
        commitBulkEntry("third_" + hasPartialRow);

        member.blockVerbs("HINT_REQ");
        cluster.awaitSchemaAgreement();
        // The member applies this entry only after the listeners of the previous one have returned.
        cluster.executeDdl("CREATE TYPE bulk.after_skip_" + hasPartialRow + " (id int)");

        assertLocalLogIsContinuous(startEpoch);
    }

    @Test
    void memberThatCountsItsPeersAsDownRecordsTheBulkEntriesAfterAPartition() {
        CassandraNode member = cluster.getNode(2);
        long startEpoch = member.getEpoch();
        cluster.partitionNodes(2);
        commitBulkEntry("fourth");
        commitBulkEntry("fifth");
        Polling.waitUntil(
                "the member counts its peers as down",
                () -> member.getLiveAddresses().size() == 1);

        cluster.clearMessageFilters();
        cluster.awaitConnectivity();
        cluster.awaitSchemaAgreement();
        cluster.executeDdl("CREATE TYPE bulk.after_partition (id int)");

        assertLocalLogIsContinuous(startEpoch);
    }

    private static void commitBulkEntry(String typePrefix) {
        long previousEpoch = cluster.getNode(1).getEpoch();
        commitStatements(IntStream.range(0, 8)
                .mapToObj(index -> "CREATE TYPE bulk." + typePrefix + "_" + index + " (id int)")
                .toList());
        assertThat(cluster.getNode(1).getEpoch()).isEqualTo(previousEpoch + 1);
    }

    private static void commitStatements(List<String> statements) {
        ApplySchemaChangesRequest.Builder request =
                ApplySchemaChangesRequest.newBuilder().addBulkTableIds(new TableId(new UUID(1, 1)).toBytes());
        request.addChangesBuilder().setKeyspace("bulk").addAllStatements(statements);
        assertThat(new PluginClient(cluster.getNode(1).getPluginSocket())
                        .call(SchemaMethods.APPLY_SCHEMA_CHANGES, request.build())
                        .getRejectionsList())
                .isEmpty();
    }

    private static void assertLocalLogIsContinuous(long startEpoch) {
        List<Long> expectedEpochs = LongStream.rangeClosed(
                        startEpoch + 1, cluster.getNode(2).getEpoch())
                .boxed()
                .toList();
        assertThat(cluster.executeOnNode(2, ConsistencyLevel.ONE, "SELECT epoch FROM system.local_metadata_log")
                        .map(row -> row.getLong(0))
                        .all())
                .containsAll(expectedEpochs);
    }
}
