package io.schemafence.testkit.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.schemafence.testkit.process.ClassArchive;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.JvmProfile;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One Cassandra process, usable with or without a {@link LocalCluster}. Message filters end when it exits. */
public final class CassandraNode extends ManagedProcess {
    private static final int MAX_SOCKET_PARENT_BYTES = 64;
    private static final String MESSAGE_FILTER = "io.schemafence.testkit:type=MessageFilter";

    private final NodeSettings settings;
    private final CassandraCommand command;
    private final JmxClient jmx;
    private volatile boolean hasUsedMessageFilter;

    public CassandraNode(Path directory, NodeSettings settings) {
        super("Cassandra node " + settings.address(), directory.toAbsolutePath());
        this.settings = settings;
        this.command = new CassandraCommand(directory.toAbsolutePath(), settings);
        this.jmx = new JmxClient(settings.address(), settings.ports().jmx());
    }

    static void requireUnusedAddress(NodeSettings settings) {
        String address = settings.address();
        checkArgument(
                !Polling.isListening(address, settings.ports().jmx()),
                "another cluster already listens on %s:%s: stop it, or choose another subnet",
                address,
                settings.ports().jmx());
    }

    @Override
    protected List<String> prepareCommand() throws IOException {
        requireUnusedAddress(settings);
        command.writeConfiguration();
        return command.buildDaemonCommand(getPluginSocket());
    }

    @Override
    protected boolean isReady() {
        return Polling.isListening(getAddress(), settings.ports().cql());
    }

    /** Cassandra 6.0-alpha2 applies schema changes while it replays its commit log, which can fail the replay. */
    @Override
    protected boolean isStartRetryable() {
        String log = readLog();
        int failureIndex = log.lastIndexOf("Exception encountered during startup");
        return failureIndex > log.lastIndexOf("Configuration location")
                && log.indexOf("CommitLogReplayer", failureIndex) >= 0;
    }

    public NodeSettings getSettings() {
        return settings;
    }

    public String getAddress() {
        return settings.address();
    }

    public JmxClient getJmx() {
        return jmx;
    }

    /** Returns the parent of the data, commit log, hints and cache directories. */
    public Path getStorageDirectory() {
        return getDirectory().resolve("storage");
    }

    /** Returns the directory that holds one directory per keyspace, unless the YAML names others. */
    public Path getDataDirectory() {
        return getStorageDirectory().resolve("data");
    }

    /** Returns a path under /tmp if the node directory is too deep for a Unix socket, whose path has at most 107 bytes. */
    public Path getPluginSocket() {
        byte[] directoryBytes = getDirectory().toString().getBytes(StandardCharsets.UTF_8);
        return directoryBytes.length <= MAX_SOCKET_PARENT_BYTES
                ? getDirectory().resolve("plugin/plugin.sock")
                : Path.of("/tmp", "schemafence-" + UUID.nameUUIDFromBytes(directoryBytes), "plugin.sock");
    }

    /** Runs the stock nodetool against this node, in a new JVM. */
    public CommandResult runNodetool(String... arguments) {
        return runTool(
                "org.apache.cassandra.tools.NodeTool",
                Stream.concat(
                                Stream.of(
                                        "-h",
                                        getAddress(),
                                        "-p",
                                        String.valueOf(settings.ports().jmx())),
                                Stream.of(arguments))
                        .toArray(String[]::new));
    }

    /** Runs one of Cassandra's main classes with this node's configuration, in a new JVM. */
    public CommandResult runTool(String mainClass, String... arguments) {
        return CommandResult.runCommand(
                command.buildCommand(ClassArchive.CASSANDRA.getFlags(JvmProfile.LIGHT), mainClass, List.of(arguments)),
                Map.of(),
                Polling.TIMEOUT);
    }

    /** Flushes the named tables, or the whole keyspace if none is named. */
    public void flushTables(String keyspace, String... tables) {
        jmx.invoke(JmxClient.STORAGE_SERVICE, "forceKeyspaceFlush", keyspace, tables);
    }

    /** Runs a major compaction of the named tables, or of the whole keyspace if none is named. */
    public void compactTables(String keyspace, String... tables) {
        jmx.invoke(JmxClient.STORAGE_SERVICE, "forceKeyspaceCompaction", false, keyspace, tables);
    }

    public String getHostId() {
        return (String) jmx.getAttribute(JmxClient.STORAGE_SERVICE, "LocalHostId");
    }

    /** Returns the newest epoch that this node has applied. */
    public long getEpoch() {
        return Long.parseLong(describeCms("EPOCH"));
    }

    public boolean isCmsMember() {
        return Boolean.parseBoolean(describeCms("IS_MEMBER"));
    }

    /** Returns the addresses that this node's failure detector considers up, its own included. */
    public Set<String> getLiveAddresses() {
        return ((List<?>) jmx.getAttribute(JmxClient.STORAGE_SERVICE, "LiveNodes"))
                .stream().map(String::valueOf).collect(Collectors.toSet());
    }

    /** Drops every internode message from and to {@code addresses}. Replaces the previous list. */
    public void blockPeers(List<String> addresses) {
        updateFilter("blockPeers", addresses);
    }

    /** Drops every received message with one of {@code verbs}, such as MUTATION_REQ. Replaces the previous list. */
    public void blockVerbs(String... verbs) {
        updateFilter("blockVerbs", List.of(verbs));
    }

    /**
     * Makes this node lag behind the metadata log until {@link #clearMessageFilters}. Use a node that is not a CMS
     * member, because a member also learns of entries by committing them, and coordinate DDL through another node.
     */
    public void blockLogReplication() {
        blockVerbs("TCM_REPLICATION", "TCM_NOTIFY_REQ", "TCM_FETCH_CMS_LOG_RSP", "TCM_FETCH_PEER_LOG_RSP");
    }

    public void clearMessageFilters() {
        blockPeers(List.of());
        blockVerbs();
    }

    /** Returns whether this object has ever set a filter. */
    public boolean hasUsedMessageFilter() {
        return hasUsedMessageFilter;
    }

    private void updateFilter(String operation, List<String> values) {
        hasUsedMessageFilter = true;
        jmx.createMBean(MESSAGE_FILTER, "io.schemafence.testnode.MessageFilter");
        jmx.invoke(MESSAGE_FILTER, operation, new ArrayList<>(values));
    }

    private String describeCms(String key) {
        return String.valueOf(
                ((Map<?, ?>) jmx.invoke(JmxClient.CMS_OPERATIONS, "describeCMS").orElseThrow()).get(key));
    }
}
