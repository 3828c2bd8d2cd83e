package io.schemafence.testkit.cluster;

import static com.google.common.base.Preconditions.checkState;
import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import com.datastax.oss.driver.api.core.CqlSession;
import com.google.common.collect.Lists;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cassandra nodes, agents and managers on one machine's loopback addresses.
 *
 * <p>All state is in the cluster's directory, so another JVM can {@link #open} it. Nodes, agents and managers are
 * numbered from 1, and number {@code i} has the address {@code SUBNET.i}.
 */
public class LocalCluster implements AutoCloseable {
    private static final String SETTINGS_FILE = "cluster-settings.json";
    private static final int MAX_CONCURRENT_JOINS = 8;

    private final Path directory;
    private final Cli cli;
    private final List<CassandraNode> nodes = new CopyOnWriteArrayList<>();
    private final List<ServiceProcess> agents = new CopyOnWriteArrayList<>();
    private final List<ServiceProcess> managers;
    private ClusterSettings settings;
    private boolean closed;

    /** Describes the cluster that {@link #initializeDirectory} wrote to {@code directory}. */
    protected LocalCluster(Path directory) {
        this.directory = directory.toAbsolutePath().normalize();
        Path settingsFile = this.directory.resolve(SETTINGS_FILE);
        checkInput(Files.exists(settingsFile), "%s holds no local cluster: create one with 'local up'", directory);
        settings = Unchecked.call(() -> Documents.JSON.readValue(settingsFile.toFile(), ClusterSettings.class));
        cli = new Cli(
                new ConfigFile(this.directory.resolve("schemafence.yaml")), settings.environment(), settings.profile());
        settings.nodes().forEach(this::registerNode);
        managers = IntStream.rangeClosed(1, settings.managerCount())
                .mapToObj(number -> ServiceProcess.createManager(
                        this.directory.resolve("manager" + number), settings.subnet() + "." + number, cli))
                .toList();
    }

    /** Writes a new cluster's settings, credentials and configuration. Starts no process. */
    public static LocalCluster create(Path directory, ClusterSettings settings) {
        return new LocalCluster(initializeDirectory(directory, settings));
    }

    public static LocalCluster open(Path directory) {
        return new LocalCluster(directory);
    }

    protected static Path initializeDirectory(Path directory, ClusterSettings settings) {
        checkInput(
                !Files.exists(directory.resolve(SETTINGS_FILE)),
                "%s already holds a local cluster: start it with 'local start', or choose another directory",
                directory);
        checkInput(
                !Files.exists(directory.resolve("schemafence.yaml")),
                "%s already holds a schemafence.yaml: choose another directory",
                directory);
        List<String> nodeAddresses =
                settings.nodes().stream().map(NodeSettings::address).toList();
        settings.nodes().forEach(CassandraNode::requireUnusedAddress);
        List<String> managerAddresses = IntStream.rangeClosed(1, Math.max(1, settings.managerCount()))
                .mapToObj(number -> settings.subnet() + "." + number)
                .toList();
        ClusterConfiguration.generateConfiguration(
                        directory.toAbsolutePath().normalize(), nodeAddresses, managerAddresses)
                .putValues(settings.config());
        Documents.writeDocument(Documents.JSON, directory.resolve(SETTINGS_FILE), settings);
        return directory;
    }

    /** Starts whichever processes are not running, on the same disks, and returns when all are ready. */
    public final void start() {
        try {
            boolean formed = Files.exists(getCmsFile());
            for (List<CassandraNode> batch : Lists.partition(nodes, formed ? nodes.size() : MAX_CONCURRENT_JOINS)) {
                startProcesses(batch);
            }
            launchProcesses(agents);
            launchProcesses(managers);
            awaitAllNodesLive();
            if (!formed && settings.cmsCount() > 1) {
                getNode(1).getJmx().invoke(JmxClient.CMS_OPERATIONS, "reconfigureCMS", selectCmsReplication());
            }
            awaitSchemaAgreement();
            List<String> cmsAddresses = nodes.stream()
                    .filter(CassandraNode::isCmsMember)
                    .map(CassandraNode::getAddress)
                    .toList();
            Unchecked.run(() -> Files.write(getCmsFile(), cmsAddresses));
            agents.forEach(ManagedProcess::awaitReady);
            managers.forEach(ManagedProcess::awaitReady);
        } finally {
            synchronized (this) {
                if (!closed) {
                    writeDescription();
                }
            }
        }
    }

    /** Stops every process with SIGTERM, so that each node syncs its commit log. */
    public final void stop() {
        getProcesses().parallelStream().forEach(ManagedProcess::stop);
        writeDescription();
    }

    /** Kills every process. A concurrent {@link #start} launches no further one. The directory stays. */
    @Override
    public synchronized void close() {
        closed = true;
        getProcesses().parallelStream().forEach(ManagedProcess::kill);
    }

    public final synchronized boolean isClosed() {
        return closed;
    }

    /** Adds a node, and its agent, with the next number. The caller starts them. */
    public final CassandraNode addNode(NodeSettings nodeSettings) {
        settings = settings.withNode(nodeSettings);
        Documents.writeDocument(Documents.JSON, directory.resolve(SETTINGS_FILE), settings);
        return registerNode(nodeSettings);
    }

    /** Waits until every running node has applied the newest epoch that any of them has now. None may be paused. */
    public final void awaitSchemaAgreement() {
        long epoch = getRunningNodes().stream()
                .mapToLong(CassandraNode::getEpoch)
                .max()
                .orElse(0);
        getRunningNodes()
                .forEach(node -> Polling.waitUntil(node + " has epoch " + epoch, () -> node.getEpoch() >= epoch));
    }

    /** Waits until the running nodes all consider each other up. None may be paused. */
    public final void awaitAllNodesLive() {
        List<String> addresses = getRunningAddresses();
        getRunningNodes()
                .forEach(node -> Polling.waitUntil(
                        node + " considers " + addresses + " up",
                        () -> node.getLiveAddresses().containsAll(addresses)));
    }

    /** Drops the internode messages between the numbered nodes and all others. Clients and agents still connect. */
    public final void partitionNodes(int... numbers) {
        List<CassandraNode> side =
                Arrays.stream(numbers).mapToObj(this::getNode).toList();
        List<String> otherAddresses = nodes.stream()
                .filter(node -> !side.contains(node))
                .map(CassandraNode::getAddress)
                .toList();
        side.forEach(node -> node.blockPeers(otherAddresses));
    }

    /** Ends every partition and lag. No node may be paused. */
    public final void clearMessageFilters() {
        getRunningNodes().forEach(CassandraNode::clearMessageFilters);
    }

    /** Opens a new session, which the caller closes. */
    public final CqlSession openSession() {
        return CqlSessions.openSession(getRunningAddresses());
    }

    public final List<String> getRunningAddresses() {
        return getRunningNodes().stream().map(CassandraNode::getAddress).toList();
    }

    public final List<CassandraNode> getRunningNodes() {
        return nodes.stream().filter(ManagedProcess::isRunning).toList();
    }

    public final CassandraNode getNode(int number) {
        return nodes.get(number - 1);
    }

    public final ServiceProcess getAgent(int number) {
        return agents.get(number - 1);
    }

    public final ServiceProcess getManager(int number) {
        return managers.get(number - 1);
    }

    public final List<CassandraNode> getNodes() {
        return List.copyOf(nodes);
    }

    public final List<ServiceProcess> getAgents() {
        return List.copyOf(agents);
    }

    public final List<ServiceProcess> getManagers() {
        return managers;
    }

    public final Cli getCli() {
        return cli;
    }

    public final Path getDirectory() {
        return directory;
    }

    /** Returns the directory of the default repository. */
    public final Path getRepositoryDirectory() {
        return directory.resolve(ClusterConfiguration.REPOSITORY_DIRECTORY);
    }

    public final Path getTlsDirectory() {
        return directory.resolve(ClusterConfiguration.TLS_DIRECTORY);
    }

    /** Rewrites cluster.json with the current process IDs and the CMS members of the last start. */
    public final synchronized ClusterDescription writeDescription() {
        List<String> cmsAddresses =
                Files.exists(getCmsFile()) ? Unchecked.call(() -> Files.readAllLines(getCmsFile())) : List.of();
        List<ClusterDescription.NodeEntry> nodeEntries = new ArrayList<>();
        for (int number = 1; number <= nodes.size(); number++) {
            CassandraNode node = getNode(number);
            nodeEntries.add(new ClusterDescription.NodeEntry(
                    node.getAddress(),
                    node.getSettings().ports().cql(),
                    node.getSettings().ports().jmx(),
                    cmsAddresses.contains(node.getAddress()),
                    node.getDataDirectory().toString(),
                    node.findPid().orElse(null),
                    agents.isEmpty() ? null : getAgent(number).findPid().orElse(null)));
        }
        ClusterDescription description = new ClusterDescription(
                Installation.getCurrent().getClasspath("cassandra"),
                nodeEntries,
                managers.stream()
                        .map(manager -> new ClusterDescription.ManagerEntry(
                                manager.getUrl(), manager.findPid().orElse(null)))
                        .toList());
        Documents.writeDocument(Documents.JSON, directory.resolve("cluster.json"), description);
        return description;
    }

    /** Counts the first {@code cmsCount} nodes by datacenter. */
    private Map<String, Integer> selectCmsReplication() {
        return settings.nodes().stream()
                .limit(settings.cmsCount())
                .collect(Collectors.toMap(NodeSettings::datacenter, node -> 1, Integer::sum));
    }

    private CassandraNode registerNode(NodeSettings nodeSettings) {
        int number = nodes.size() + 1;
        CassandraNode node = new CassandraNode(directory.resolve("node" + number), nodeSettings);
        nodes.add(node);
        if (settings.agentsEnabled()) {
            agents.add(ServiceProcess.createAgent(directory.resolve("agent" + number), node, cli));
        }
        return node;
    }

    private void startProcesses(List<? extends ManagedProcess> processes) {
        launchProcesses(processes);
        processes.forEach(ManagedProcess::awaitReady);
    }

    private synchronized void launchProcesses(List<? extends ManagedProcess> processes) {
        checkState(!closed, "the cluster in %s is closed", directory);
        processes.forEach(ManagedProcess::launch);
    }

    private List<ManagedProcess> getProcesses() {
        return Stream.of(managers, agents, nodes)
                .<ManagedProcess>flatMap(List::stream)
                .toList();
    }

    /** The file exists once the ring and the CMS have been formed. */
    private Path getCmsFile() {
        return directory.resolve("cms-members.txt");
    }
}
