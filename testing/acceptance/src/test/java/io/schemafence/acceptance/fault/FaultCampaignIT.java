package io.schemafence.acceptance.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.fault.CampaignLog;
import io.schemafence.testkit.fault.CampaignSettings;
import io.schemafence.testkit.fault.FaultCampaign;
import io.schemafence.testkit.fault.FaultInjector;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A short seeded campaign. docs/reliability.md lists the system properties that make it a long one. */
class FaultCampaignIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    enum Mode {
        SNAPSHOTS,
        CONTINUOUS,
        CRASHES
    }

    @Test
    void keepsEveryPromiseUnderFaults() throws IOException {
        checkCampaign(FIXTURE, Mode.SNAPSHOTS);
    }

    static void checkCampaign(AcceptanceFixture fixture, Mode mode) throws IOException {
        boolean isContinuous = mode != Mode.SNAPSHOTS;
        boolean hasOnlyCrashes = mode == Mode.CRASHES;
        CampaignSettings campaign = new CampaignSettings(
                Long.getLong("campaign.seed", 1),
                Integer.getInteger("campaign.faults", hasOnlyCrashes ? 2 : 8),
                Duration.ofSeconds(Long.getLong("campaign.fault.seconds", 8)),
                Integer.getInteger("campaign.writes.per.second", 100),
                hasOnlyCrashes);
        Optional<S3Server> store = Boolean.getBoolean("campaign.directory")
                ? Optional.empty()
                : Optional.of(Boolean.getBoolean("campaign.minio") ? fixture.startMinio() : fixture.startS3Proxy());
        Duration window =
                Duration.ofSeconds(isContinuous ? Long.getLong("campaign.window.seconds", hasOnlyCrashes ? 60 : 0) : 0);
        URI directoryRepository = fixture.createDirectory().toUri();
        Consumer<ClusterSettings.Builder> sharedSettings = settings -> {
            settings.repository(directoryRepository).configureNodes(node -> node.putYaml("auto_snapshot", false));
            if (Boolean.getBoolean("campaign.trie")) {
                settings.configureNodes(FaultCampaignIT::useTrieFormats);
            }
            LogUsage.configureCluster(settings, isContinuous);
            if (isContinuous) {
                settings.putConfig(ClusterSettings.WINDOW_KEY, window.toSeconds() + "s");
            }
            store.ifPresent(server -> server.configureCluster(settings, "campaign"));
        };
        CompletableFuture<TestCluster> target = fixture.startClusterAsync(sharedSettings.andThen(
                settings -> settings.nodeCount(1).configureNodes(NodeSettings.Builder::skipSchemaFlushes)));
        // Without hints a replica never receives the writes that it missed, so each restore must reconcile replicas.
        TestCluster source = fixture.createCluster(sharedSettings.andThen(
                settings -> settings.nodeCount(Integer.getInteger("campaign.nodes", 3))
                        .managerCount(2)
                        .putConfig("backup.barrier_timeout", Long.getLong("campaign.barrier.seconds", 60) + "s")
                        .configureNodes(
                                hasOnlyCrashes
                                        ? FaultCampaignIT::useDefaultCommitLog
                                        : node -> node.putYaml("hinted_handoff_enabled", false))));
        FaultInjector injector = fixture.registerResource(new FaultInjector(source, store));
        source.start();
        LogUsage logUsage = new LogUsage(source);

        CampaignLog log =
                FaultCampaign.runCampaign(source, injector, target.join(), campaign, window, logUsage::addBackup);

        log.getCounts().forEach((name, count) -> System.out.println(name + ": " + count));
        assertThat(log.getViolations()).isEmpty();
        assertThat(log.getCounts().get("faults")).isEqualTo(campaign.faultCount());
        assertThat(log.getCounts().get("rows checked")).isPositive();
        assertThat(log.getCounts().containsKey("points checked")).isEqualTo(!window.isZero());
        logUsage.assertUsage(isContinuous);
    }

    private static void useDefaultCommitLog(NodeSettings.Builder node) {
        node.putYaml("commitlog_sync", "periodic");
    }

    private static void useTrieFormats(NodeSettings.Builder node) {
        node.putYaml("memtable", Map.of("configurations", Map.of("default", Map.of("class_name", "TrieMemtable"))))
                .putYaml("memtable_allocation_type", "offheap_objects")
                .putYaml("sstable", Map.of("selected_format", "bti"))
                .putYaml(
                        "default_compaction",
                        Map.of(
                                "class_name",
                                "UnifiedCompactionStrategy",
                                "parameters",
                                Map.of("scaling_parameters", "T4")))
                .putYaml("uuid_sstable_identifiers_enabled", true);
    }
}
