package io.schemafence.acceptance.plugin;

import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_NOT_DURABLE;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_NO_BASE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.plugin.PluginProbe.OpenSnapshot;
import io.schemafence.testkit.cluster.CassandraNode;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** No base misses a write that decided to skip the commit log before its table became eligible. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UnloggedWritesIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String WRITE_STALL = "io.schemafence.testkit:type=UnloggedWriteStall";
    private static final Map<String, String> UNLOGGED_MEMTABLE =
            Map.of("class_name", "io.schemafence.testnode.UnloggedMemtableFactory");
    private static final String REPLICATION =
            " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}";

    private static TestCluster cluster;
    private static CassandraNode node;
    private static PluginProbe plugin;
    private static CutTables tables;
    private static CutProbe cuts;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .cmsCount(1)
                .disableServices()
                .configureNodes(nodeSettings -> nodeSettings.putYaml(
                        "memtable", Map.of("configurations", Map.of("unlogged", UNLOGGED_MEMTABLE)))));
        node = cluster.getNode(1);
        plugin = new PluginProbe(node);
        tables = new CutTables(cluster);
        plugin.awaitReady();
        node.getJmx().createMBean(WRITE_STALL, "io.schemafence.testnode.UnloggedWriteStall");
        cluster.executeDdl("CREATE KEYSPACE shop" + REPLICATION);
        cuts = CutProbe.startLog(plugin, tables);
    }

    /** Runs while the node has no view, which would make the barrier wait for the write timeout first. */
    @Test
    @Order(1)
    void newBaseHoldsUnloggedWriteThatStalledWhileKeyspaceBecameDurable() {
        ByteString tableId = createNonDurableKeyspaceWithView("blocked");
        node.getJmx().invoke(WRITE_STALL, "startBlockingWrite", "blocked");
        try {
            cluster.executeDdl("DROP MATERIALIZED VIEW blocked.viewed_view");
            enableDurableWrites("blocked", tableId);

            cuts.assertPinnedWithoutBase("blocked.items", FALLBACK_CAUSE_NO_BASE);
        } finally {
            node.getJmx().invoke(WRITE_STALL, "releaseLocks");
        }

        try (OpenSnapshot base = plugin.openSnapshot(cuts.describeRenewal(tableId))) {
            assertThat(base.pinned().getCutResult().getBaseEntriesList()).hasSize(1);
            assertThat(base.describeTable(tables.readId("blocked.items"))).hasSize(1);
        }
    }

    @Test
    void newBaseFollowsUnloggedWriteThatCassandraDefers() {
        ByteString tableId = createNonDurableKeyspaceWithView("deferred");
        node.getJmx().invoke(WRITE_STALL, "startDeferredWrite", "deferred");
        try {
            enableDurableWrites("deferred", tableId);

            try (OpenSnapshot base = plugin.openSnapshot(cuts.describeRenewal(tableId))) {
                assertThat(base.pinned().getCutResult().getBaseEntriesList()).hasSize(1);
                assertThat(node.getJmx().invoke(WRITE_STALL, "hasWriteEnded")).contains(true);
            }
        } finally {
            node.getJmx().invoke(WRITE_STALL, "releaseLocks");
        }
    }

    /** Runs last, because the node then has no eligible table. */
    @Test
    @Order(Integer.MAX_VALUE)
    void tableThatHadUnloggedMemtableStaysIneligible() {
        tables.createTable("shop.was_unlogged", 0);

        cluster.executeDdl(
                "ALTER TABLE shop.was_unlogged WITH memtable = 'unlogged'",
                "ALTER TABLE shop.was_unlogged WITH memtable = 'default'");

        cuts.assertPinnedWithoutBase("shop.was_unlogged", FALLBACK_CAUSE_NOT_DURABLE);
    }

    /** Returns the ID of the table {@code items}, which has no view. */
    private static ByteString createNonDurableKeyspaceWithView(String keyspace) {
        cluster.executeDdl("CREATE KEYSPACE " + keyspace + REPLICATION + " AND durable_writes = false");
        tables.createTable(keyspace + ".viewed", 0);
        tables.createView(keyspace + ".viewed");
        return tables.createTable(keyspace + ".items", 0);
    }

    private static void enableDurableWrites(String keyspace, ByteString tableId) {
        cluster.executeDdl("ALTER KEYSPACE " + keyspace + " WITH durable_writes = true");
        assertThat(cuts.findCause(tableId)).contains(FALLBACK_CAUSE_NO_BASE);
    }
}
