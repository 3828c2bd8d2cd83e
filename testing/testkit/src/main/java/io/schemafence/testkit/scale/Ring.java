package io.schemafence.testkit.scale;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import io.schemafence.testkit.bench.TestNodes;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.Cli;
import io.schemafence.testkit.cluster.ClusterConfiguration;
import io.schemafence.testkit.cluster.ConfigFile;
import io.schemafence.testkit.cluster.JmxClient;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.dataset.Dataset;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.dataset.StreamPrefix;
import io.schemafence.testkit.process.JvmProfile;
import io.schemafence.testkit.process.ManagedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One machine's view of a ring. It starts local processes only; the operator runs each step on each machine.
 *
 * <p>The ring directory holds the layout, credentials and configuration, and is copied to the same path everywhere. The data directory is local.
 */
public final class Ring {
    private static final String LAYOUT_FILE = "ring.json";
    private static final int MAX_CONCURRENT_STARTS = 20;

    /** The default, the port after the agent's, belongs to the next agent of the machine. */
    private static final int FIRST_PEER_PORT = 8700;

    private final RingLayout layout;
    private final Path dataDirectory;
    private final Cli cli;

    public Ring(Path ringDirectory, Path dataDirectory) throws IOException {
        layout = new ObjectMapper().readValue(ringDirectory.resolve(LAYOUT_FILE).toFile(), RingLayout.class);
        this.dataDirectory = dataDirectory;
        cli = new Cli(new ConfigFile(ringDirectory.resolve("schemafence.yaml")), Map.of(), JvmProfile.STANDARD);
    }

    public static void writePlan(
            Path ringDirectory, RingLayout layout, List<String> managers, Map<String, String> config)
            throws IOException {
        // The manager finds an agent on the default port by itself.
        int seedCount = layout.nodesPerMachine() == 1 ? Math.min(3, layout.countNodes()) : layout.countNodes();
        List<String> seedAgents = IntStream.range(0, seedCount)
                .mapToObj(index -> layout.locateAgent(index).toString())
                .toList();
        ClusterConfiguration.generateConfiguration(ringDirectory.toAbsolutePath(), seedAgents, managers)
                .putValues(config);
        new ObjectMapper().writeValue(ringDirectory.resolve(LAYOUT_FILE).toFile(), layout);
    }

    public Cli getCli() {
        return cli;
    }

    public Dataset getDataset() {
        return layout.dataset();
    }

    /** Starts node 0, and installs all other nodes and the dataset's tables in its metadata log. */
    public void startSeed(boolean schemaIncluded) {
        CassandraNode seed = describeNode(0);
        seed.start();
        List<Integer> otherIndexes =
                IntStream.range(1, layout.countNodes()).boxed().toList();
        TestNodes.installRing(
                seed,
                otherIndexes.stream().map(layout::describeNode).toList(),
                otherIndexes.stream().map(layout::computeTokens).toList());
        if (schemaIncluded) {
            TestNodes.installSchema(seed, layout.dataset(), layout.countNodes());
        }
    }

    /** Starts whichever nodes and agents of {@code machine} are not running, each agent in a child of {@code cpuCgroup}. */
    public void startNodes(String machine, Map<String, String> config, Optional<Path> cpuCgroup) {
        for (List<Integer> batch : Lists.partition(layout.listNodeIndexes(machine), MAX_CONCURRENT_STARTS)) {
            List<ManagedProcess> processes = batch.stream()
                    .<ManagedProcess>flatMap(index -> {
                        ServiceProcess agent = describeAgent(index, config);
                        cpuCgroup.ifPresent(parent -> agent.setCpuCgroup(parent.resolve("schemafence-agent" + index)));
                        return Stream.of(describeNode(index), agent);
                    })
                    .toList();
            processes.forEach(ManagedProcess::launch);
            processes.forEach(ManagedProcess::awaitReady);
        }
    }

    /** Writes the rows that the nodes of {@code machine} replicate, and its share of the counter increments through CQL. */
    public void loadRows(String machine, StreamPrefix rows) {
        listNodes(machine).parallelStream().forEach(node -> TestNodes.writeLocalRows(node, rows));
        if (layout.dataset().mixed()) {
            int machineIndex = layout.machines().indexOf(machine);
            long shareLength = rows.rowCount() / layout.machines().size() + 1;
            try (RowClient client = openClient()) {
                client.writeRows(
                        rows,
                        sequence -> sequence / shareLength == machineIndex
                                && rows.stream().isIncrement(sequence));
            }
        }
    }

    /** Also repairs the seed's roles, whose replication {@link #startSeed} has changed. */
    public void reconfigureCms(int memberCount) {
        describeNode(0).runNodetool("repair", "--full", "system_auth").requireSuccess();
        describeNode(0).getJmx().invoke(JmxClient.CMS_OPERATIONS, "reconfigureCMS", memberCount);
    }

    public ServiceProcess describeManager(String machine) {
        return ServiceProcess.createManager(dataDirectory.resolve("manager"), machine, cli);
    }

    /** Kills every process that has a record in the data directory. */
    public void killProcesses() {
        describeManager(layout.machines().get(0)).kill();
        IntStream.range(0, layout.countNodes()).parallel().forEach(index -> {
            describeAgent(index, Map.of()).kill();
            describeNode(index).kill();
        });
    }

    public List<CassandraNode> listNodes(String machine) {
        return layout.listNodeIndexes(machine).stream().map(this::describeNode).toList();
    }

    /** Returns the running nodes of {@code machine}, which may be one that has only a manager or a store. */
    public List<CassandraNode> listRunningNodes(String machine) {
        return layout.machines().contains(machine)
                ? listNodes(machine).stream().filter(ManagedProcess::isRunning).toList()
                : List.of();
    }

    public List<ServiceProcess> listAgents(String machine) {
        return layout.listNodeIndexes(machine).stream()
                .map(index -> describeAgent(index, Map.of()))
                .toList();
    }

    /** Returns the running agents and manager that have a record in the data directory. */
    public List<ServiceProcess> listRunningServices(String machine) {
        return Stream.concat(
                        IntStream.range(0, layout.countNodes()).mapToObj(index -> describeAgent(index, Map.of())),
                        Stream.of(describeManager(machine)))
                .filter(ManagedProcess::isRunning)
                .toList();
    }

    public RowClient openClient() {
        return TestNodes.openClient(describeNode(layout.countNodes() - 1));
    }

    private CassandraNode describeNode(int index) {
        return new CassandraNode(dataDirectory.resolve("cassandra" + index), layout.describeNode(index));
    }

    private ServiceProcess describeAgent(int index, Map<String, String> config) {
        ServiceProcess agent =
                ServiceProcess.createAgent(dataDirectory.resolve("agent" + index), describeNode(index), cli);
        agent.putConfig("agent.port", layout.locateAgent(index).getPort());
        agent.putConfig("agent.peer_port", FIRST_PEER_PORT + index % layout.nodesPerMachine());
        config.forEach(agent::putConfig);
        return agent;
    }
}
