package io.schemafence.acceptance.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.fault.CampaignLog;
import io.schemafence.testkit.fault.ContinuityCampaign;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.s3.S3Server;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Checks docs/continuity.md and docs/recovery-points.md on MinIO. docs/reliability.md lists the system properties. */
@Tag("external")
class ContinuityCampaignIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    /** In Cassandra's default mode, a killed node loses acknowledged writes, so the scenarios that kill one or permit a gap do not run. */
    private static final boolean IS_PERIODIC = Boolean.getBoolean("campaign.periodic");

    private static final Duration WINDOW = Duration.ofSeconds(Long.getLong("campaign.window.seconds", 86_400));

    /** Without {@code campaign.seed}, only these run. */
    private static final String SHORT_RUN_SCENARIOS = "kill-agents,spool";

    private record Scenario(String name, boolean permitsGap, Runnable fault) {}

    private final long seed = Long.getLong("campaign.seed", 1);
    private final Random random = new Random(seed);
    private final S3Server store = FIXTURE.startMinio();
    private final Consumer<ClusterSettings.Builder> sharedSettings =
            settings -> store.configureCluster(settings, "campaign")
                    .continuous(true)
                    .putConfig(ClusterSettings.WINDOW_KEY, WINDOW.toSeconds() + "s")
                    .putConfig("continuous.base_age", Long.getLong("campaign.base.age.seconds", 180) + "s")
                    .configureNodes(node -> node.putYaml("auto_snapshot", false));
    private final CompletableFuture<TestCluster> targetStart = FIXTURE.startClusterAsync(sharedSettings.andThen(
            settings -> settings.nodeCount(1).configureNodes(NodeSettings.Builder::skipSchemaFlushes)));
    private final TestCluster source = FIXTURE.startCluster(sharedSettings.andThen(settings -> settings.rackCount(1)
            .managerCount(2)
            .configureEachNode((number, node) -> node.pluginEnabled(number != ContinuityFaults.ATTACHED_NUMBER)
                    .putYaml("commitlog_sync", IS_PERIODIC ? "periodic" : "batch")
                    .putYaml("hinted_handoff_enabled", false)
                    .putYaml("transfer_hints_on_decommission", false))));
    private final TestCluster target = targetStart.join();
    private final List<String> unexpectedGaps = new ArrayList<>();

    @Test
    void everyBackupAndPointHasEachAcknowledgedWrite() {
        source.executeDdl(
                "CREATE KEYSPACE staging WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 1}");
        LogUsage logUsage = new LogUsage(source);
        try (ContinuityCampaign campaign = new ContinuityCampaign(
                source, source.getSession(), target, target.getSession(), seed, WINDOW, logUsage::addBackup)) {
            List<Scenario> scenarios = selectScenarios(planScenarios(campaign));
            campaign.takeBackup();
            ContinuousBackups.awaitBases(source);
            scenarios.forEach(scenario -> runScenario(campaign, scenario));
            CampaignLog log = campaign.finishCampaign();

            log.getCounts().forEach((name, count) -> System.out.println(name + ": " + count));
            assertThat(log.getViolations()).isEmpty();
            assertThat(List.of(
                            "rows checked",
                            "points checked",
                            "batches acknowledged",
                            "conditional writes acknowledged"))
                    .allSatisfy(name -> assertThat(log.getCounts().get(name)).isPositive());
        }
        assertThat(unexpectedGaps).isEmpty();
        logUsage.assertUsage(true);
    }

    private List<Scenario> planScenarios(ContinuityCampaign campaign) {
        ContinuityFaults faults = new ContinuityFaults(source, campaign, random);
        StreamingFaults streams = new StreamingFaults(source, target, campaign, faults);
        List<Scenario> scenarios = new ArrayList<>(List.of(
                new Scenario("rolling-restart", false, faults::restartEachNode),
                new Scenario("restart-without-agent", false, faults::restartWithoutAgent),
                new Scenario("flush-without-agent", false, faults::flushWithoutAgent),
                new Scenario("crash", false, faults::killEachNode),
                new Scenario("old-running-disk", true, faults::rollBackRunningNode),
                new Scenario("crash-without-plugin", true, faults::crashWithoutPlugin),
                new Scenario("replace-plugin", false, faults::replacePlugin),
                new Scenario("kill-during-shutdown", true, faults::killDuringShutdown),
                new Scenario("kill-during-start", true, faults::killDuringStart),
                new Scenario("kill-agents", false, () -> faults.killServices(source.getAgents())),
                new Scenario("kill-managers", false, () -> faults.killServices(source.getManagers())),
                new Scenario("old-disk", true, () -> faults.rollBackDisk(false)),
                new Scenario("old-disk-and-state", true, () -> faults.rollBackDisk(true)),
                new Scenario("spool", false, () -> faults.restartWithSpool(store)),
                new Scenario("lost-spool", true, () -> faults.deleteSpool(store)),
                new Scenario("old-state", true, faults::rollBackAgentState),
                new Scenario("cluster-restart", false, faults::restartCluster),
                new Scenario("import", false, streams::importSstables),
                new Scenario("repair", false, streams::repairNode)));
        Collections.shuffle(scenarios, random);
        scenarios.add(new Scenario("bootstrap", false, streams::bootstrapNode));
        scenarios.add(new Scenario("decommission", false, streams::decommissionNode));
        return scenarios;
    }

    private static List<Scenario> selectScenarios(List<Scenario> scenarios) {
        List<String> names = Splitter.on(',')
                .omitEmptyStrings()
                .splitToList(System.getProperty(
                        "campaign.scenarios", System.getProperty("campaign.seed") == null ? SHORT_RUN_SCENARIOS : ""));
        assertThat(names)
                .as("campaign.scenarios")
                .isSubsetOf(scenarios.stream().map(Scenario::name).toList());
        return scenarios.stream()
                .filter(scenario -> !(IS_PERIODIC
                        && (scenario.permitsGap() || scenario.name().equals("crash"))))
                .filter(scenario -> names.isEmpty() || names.contains(scenario.name()))
                .toList();
    }

    private void runScenario(ContinuityCampaign campaign, Scenario scenario) {
        var previousLogIds = readLogIds();
        // A drop flushes every table, which would leave few rows only in the commit log.
        campaign.getWorkload().setTableDropsEnabled(random.nextInt(3) == 0);
        campaign.runRound(scenario.name(), scenario.fault());
        readLogIds().forEach((agent, logId) -> {
            if (!logId.equals(previousLogIds.getOrDefault(agent, logId))) {
                String gap = "gap in %s on %s: %s"
                        .formatted(
                                scenario.name(),
                                agent,
                                ContinuousBackups.readLogStatus(source, agent).getLastGapCause());
                System.out.println(gap);
                if (!scenario.permitsGap()) {
                    unexpectedGaps.add(gap);
                }
            }
        });
    }

    private Map<ServiceProcess, String> readLogIds() {
        return source.getAgents().stream()
                .filter(ManagedProcess::isRunning)
                .collect(Collectors.toMap(
                        agent -> agent,
                        agent -> ContinuousBackups.readLogStatus(source, agent).getLogId()));
    }
}
