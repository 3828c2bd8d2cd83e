package io.schemafence.acceptance.fault;

import static com.datastax.oss.driver.api.core.ConsistencyLevel.ALL;
import static com.datastax.oss.driver.api.core.ConsistencyLevel.ONE;
import static com.datastax.oss.driver.api.core.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.fault.CampaignSettings;
import io.schemafence.testkit.fault.FaultInjector;
import io.schemafence.testkit.fault.RestoreAuditor;
import io.schemafence.testkit.fault.RestoreCampaign;
import io.schemafence.testkit.fault.SavedKeyspace;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.s3.S3Server;
import io.schemafence.testkit.workload.Operation;
import io.schemafence.testkit.workload.TableWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A short seeded campaign of restores. docs/reliability.md lists the system properties that make it a long one. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RestoreCampaignIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final CampaignSettings SETTINGS = new CampaignSettings(
            Long.getLong("campaign.seed", 1),
            Integer.getInteger("campaign.faults", 3),
            Duration.ofSeconds(Long.getLong("campaign.fault.seconds", 8)),
            Integer.getInteger("campaign.writes.per.second", 100),
            /* hasOnlyCrashes= */ false);

    private static final boolean IS_CONTINUOUS = FIXTURE.isContinuousByDefault();

    private static TestCluster cluster;
    private static RestoreCampaign campaign;

    @BeforeAll
    static void startCluster() {
        S3Server store = FIXTURE.startS3Proxy();
        cluster = FIXTURE.createCluster(settings -> {
            settings.nodeCount(Integer.getInteger("campaign.nodes", 5))
                    .managerCount(2)
                    .configureNodes(node -> node.skipSyncCalls()
                            .putYaml("auto_snapshot", false)
                            .putYaml("hinted_handoff_enabled", false)
                            .putYaml("dynamic_snitch", false));
            LogUsage.configureCluster(settings, IS_CONTINUOUS);
            store.configureCluster(settings, "campaign");
        });
        FaultInjector injector = FIXTURE.registerResource(new FaultInjector(cluster, Optional.of(store)));
        cluster.start();
        campaign = FIXTURE.registerResource(new RestoreCampaign(cluster, injector, SETTINGS, () -> {
            if (IS_CONTINUOUS) {
                ContinuousBackups.takeBackup(cluster);
                ContinuousBackups.awaitBases(cluster);
            }
        }));
        LogUsage logUsage = new LogUsage(cluster);
        logUsage.addBackup(campaign.getSavedKeyspace().backupId());
        logUsage.assertUsage(IS_CONTINUOUS);
    }

    @Test
    @Order(1)
    void keepsEveryPromiseUnderFaults() throws IOException {
        try {
            assertThat(campaign.runRounds()).isEmpty();
        } finally {
            campaign.getCounts().forEach((name, count) -> System.out.println(name + ": " + count));
            System.out.println(campaign.formatSummary());
        }
        assertThat(campaign.getCounts().get("faults")).isGreaterThanOrEqualTo(SETTINGS.faultCount());
        assertThat(campaign.getCounts().get("writes to restored tables acknowledged"))
                .isPositive();
        assertThat(campaign.getCounts().get("statements on other tables outside node faults"))
                .isPositive();
    }

    @Test
    @Order(2)
    void eachCheckReportsAPlantedDefect() throws IOException {
        SavedKeyspace saved = campaign.getSavedKeyspace();
        cluster.runJson("restore", saved.backupId(), "--rename", "saved=planted");
        RestoreAuditor auditor = new RestoreAuditor(cluster, cluster.getSession());
        CassandraNode node = cluster.getNode(2);
        assertThat(auditor.checkItems("planted", saved.itemOperations(), node, ONE))
                .isEmpty();
        assertThat(auditor.checkValues("planted", saved.valuesByKey(), node, ONE))
                .isEmpty();
        assertThat(auditor.checkView("planted", saved.valuesByKey(), node, ONE)).isEmpty();

        node.blockVerbs("MUTATION_REQ");
        TableWriter writer = new TableWriter(cluster.getSession(), "planted.items");
        for (int key = 0; key < 50; key++) {
            writer.sendMutation(Operation.Kind.DELETE_PARTITION, key, 0);
        }
        List<Operation> operations = Stream.concat(saved.itemOperations().stream(), writer.awaitOperations().stream())
                .toList();
        node.clearMessageFilters();
        assertThat(auditor.checkItems("planted", operations, node, QUORUM)).isEmpty();
        assertThat(auditor.checkItems("planted", operations, node, ONE))
                .singleElement()
                .asString()
                .contains("DELETED_VALUE");
        assertThat(auditor.checkItems("planted", saved.itemOperations(), node, QUORUM))
                .singleElement()
                .asString()
                .contains("MISSING_ROW");

        cluster.executeOnNode(1, ALL, "UPDATE planted.counters SET value = value + 1 WHERE pk = 1");
        cluster.executeOnNode(1, ALL, "DELETE FROM planted.indexed WHERE pk = 1");
        Polling.waitUntil(
                "the counters, the table, its index and its view differ",
                () -> auditor.checkValues("planted", saved.valuesByKey(), node, QUORUM)
                                        .size()
                                == 3
                        && auditor.checkView("planted", saved.valuesByKey(), node, QUORUM)
                                        .size()
                                == 1);

        cluster.executeDdl(
                "ALTER TABLE planted.items WITH comment = '[incomplete: planted]'",
                "ALTER TABLE planted.counters WITH compaction = {'class': 'SizeTieredCompactionStrategy', 'enabled': false}");
        assertThat(auditor.findMarkedTables()).hasSize(2 * cluster.getNodes().size());

        Path stagedFile = Files.createFile(node.getDataDirectory().resolve(".schemafence-restore/planted-Data.db"));
        assertThat(auditor.findStagedFiles()).contains(stagedFile.toString());

        node.kill();
        assertThat(RestoreAuditor.findExits(cluster.getNodes()))
                .singleElement()
                .asString()
                .startsWith(node.toString());
    }
}
