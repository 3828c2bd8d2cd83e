package io.schemafence.cli.config;

import io.schemafence.agent.Agent;
import io.schemafence.agent.AgentSettings;
import io.schemafence.agent.attach.JavaAgentOption;
import io.schemafence.manager.api.ApiSettings;
import io.schemafence.manager.backup.BackupSettings;
import io.schemafence.manager.cluster.AgentConnectionSettings;
import io.schemafence.manager.schedule.BackupSchedule;
import io.schemafence.manager.settings.ManagerSettings;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.protocol.tls.TlsFiles;
import io.schemafence.repository.catalog.LogPolicy;
import io.schemafence.repository.catalog.RetentionPolicy;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** The settings of managers and agents. Every method throws {@link ConfigurationException}. */
public final class ServiceConfiguration {
    private static final String ANY_ADDRESS = "0.0.0.0";

    private final Configuration configuration;
    private final ConfigValues values;
    private final Optional<String> listenAddressOverride;

    public ServiceConfiguration(Configuration configuration, Optional<String> listenAddressOverride) {
        this.configuration = configuration;
        this.values = configuration.getValues();
        this.listenAddressOverride = listenAddressOverride;
    }

    public AgentSettings getAgentSettings(Optional<Path> cpuCgroup) {
        Optional<String> explicitAddress = findListenAddress(ConfigKeys.AGENT_ADDRESS);
        Optional<CassandraYaml> node = explicitAddress.isPresent()
                ? Optional.empty()
                : values.buildSettings(
                        "agent", () -> values.find(ConfigKeys.CASSANDRA_CONFIG).map(CassandraYaml::read));
        Optional<String> address = explicitAddress.or(() -> node.map(CassandraYaml::listenAddress));
        int port = values.find(ConfigKeys.AGENT_PORT).orElse(AgentSettings.DEFAULT_PORT);
        int peerPort = values.find(ConfigKeys.PEER_PORT).orElse(port + 1);
        return values.buildSettings(
                "agent",
                () -> new AgentSettings(
                        address.map(ServiceConfiguration::resolveAddress),
                        port,
                        peerPort,
                        values.find(ConfigKeys.BROADCAST_PEER_PORT).orElse(peerPort),
                        getTlsFiles("agent"),
                        configuration.getRepositorySettings(),
                        values.find(ConfigKeys.STATE_DIRECTORY)
                                .orElseGet(() -> getDefaultStateDirectory(address.orElse(ANY_ADDRESS), port)),
                        values.find(ConfigKeys.PLUGIN_SOCKET),
                        getCassandraConfig(),
                        values.find(ConfigKeys.MIN_FREE_SPACE)
                                .map(OptionalLong::of)
                                .orElseGet(OptionalLong::empty),
                        values.find(ConfigKeys.ADAPTIVE_RATE).orElse(true),
                        values.find(ConfigKeys.STORAGE_PORT)
                                .or(() -> node.map(CassandraYaml::storagePort))
                                .orElse(AgentSettings.DEFAULT_STORAGE_PORT),
                        cpuCgroup));
    }

    /** The command runs as root, outside the agent's unit, so it cannot use the agent's default state directory. */
    public JavaAgentOption getJavaAgentOption(Optional<Path> socket) {
        return new JavaAgentOption(
                getCassandraConfig(),
                Agent.getPluginDirectory(),
                socket.or(() -> values.find(ConfigKeys.PLUGIN_SOCKET))
                        .orElse(values.find(ConfigKeys.STATE_DIRECTORY)
                                .orElse(Path.of("/var/lib/schemafence"))
                                .resolve(AgentSettings.SOCKET_NAME)));
    }

    private Path getCassandraConfig() {
        return values.find(ConfigKeys.CASSANDRA_CONFIG).orElse(Path.of("/etc/cassandra/cassandra.yaml"));
    }

    public ApiSettings getApiSettings() {
        return new ApiSettings(
                findListenAddress(ConfigKeys.MANAGER_ADDRESS).orElse(ANY_ADDRESS),
                values.find(ConfigKeys.MANAGER_PORT).orElse(ApiSettings.DEFAULT_PORT),
                getTlsFiles("manager"),
                configuration.getTokensFile());
    }

    public ManagerSettings getManagerSettings() {
        String name = values.buildSettings(
                "manager", () -> values.find(ConfigKeys.MANAGER_NAME).orElseGet(this::createManagerName));
        List<BackupSchedule> schedules = values.schedules().stream()
                .map(ServiceConfiguration::toSchedule)
                .toList();
        return values.buildSettings(
                ConfigKeys.SCHEDULES,
                () -> new ManagerSettings(
                        name,
                        configuration.getRepositorySettings(),
                        getAgentConnectionSettings(),
                        getBackupSettings(),
                        schedules,
                        findRetentionPolicy().orElse(null),
                        findLogPolicy(schedules).orElse(null)));
    }

    private Optional<LogPolicy> findLogPolicy(List<BackupSchedule> schedules) {
        LogPolicy policy = values.buildSettings(
                "continuous",
                () -> new LogPolicy(
                        values.find(ConfigKeys.BASE_AGE).orElse(LogPolicy.DEFAULT_BASE_AGE),
                        schedules.stream().map(BackupSchedule::selection).toList(),
                        values.find(ConfigKeys.WINDOW).orElse(LogPolicy.DEFAULT_WINDOW)));
        return values.find(ConfigKeys.CONTINUOUS_ENABLED).orElse(false) ? Optional.of(policy) : Optional.empty();
    }

    private AgentConnectionSettings getAgentConnectionSettings() {
        int port = values.find(ConfigKeys.MANAGER_AGENT_PORT)
                .or(() -> values.find(ConfigKeys.AGENT_PORT))
                .orElse(AgentSettings.DEFAULT_PORT);
        return values.buildSettings(
                ConfigKeys.SEED_AGENTS.path(),
                () -> new AgentConnectionSettings(
                        values.requireList(ConfigKeys.SEED_AGENTS), port, getTlsFiles("manager")));
    }

    private BackupSettings getBackupSettings() {
        BackupSettings defaults = BackupSettings.DEFAULT;
        return values.buildSettings(
                "backup",
                () -> new BackupSettings(
                        values.find(ConfigKeys.BACKUP_DEADLINE).orElse(defaults.deadline()),
                        values.find(ConfigKeys.UNREACHABLE_NODE_TIMEOUT).orElse(defaults.unreachableNodeTimeout()),
                        values.find(ConfigKeys.BARRIER_TIMEOUT).orElse(defaults.barrierTimeout()),
                        values.find(ConfigKeys.REQUIRE_ALL_REPLICAS).orElse(defaults.requireAllReplicas())));
    }

    private Optional<RetentionPolicy> findRetentionPolicy() {
        RetentionPolicy policy = new RetentionPolicy(
                values.find(ConfigKeys.KEEP_LAST).orElse(0),
                values.find(ConfigKeys.KEEP_HOURLY).orElse(0),
                values.find(ConfigKeys.KEEP_DAILY).orElse(0),
                values.find(ConfigKeys.KEEP_WEEKLY).orElse(0),
                values.find(ConfigKeys.KEEP_MONTHLY).orElse(0),
                values.find(ConfigKeys.RETENTION_TIME_ZONE).orElse(ZoneId.of("UTC")));
        return policy.isUnlimited() ? Optional.empty() : Optional.of(policy);
    }

    private static BackupSchedule toSchedule(ConfigValues schedule) {
        return schedule.buildSettings(
                ConfigKeys.SCHEDULES,
                () -> new BackupSchedule(
                        schedule.require(ConfigKeys.SCHEDULE_NAME),
                        schedule.require(ConfigKeys.SCHEDULE_CRON),
                        schedule.find(ConfigKeys.SCHEDULE_TIME_ZONE).orElse(ZoneId.of("UTC")),
                        new TableSelection(
                                schedule.getList(ConfigKeys.SCHEDULE_INCLUDE),
                                schedule.getList(ConfigKeys.SCHEDULE_EXCLUDE))));
    }

    private Optional<String> findListenAddress(ConfigKey<String> key) {
        return listenAddressOverride
                .or(() -> values.find(key))
                .filter(address -> !address.equals(ANY_ADDRESS) && !address.equals("::"));
    }

    TlsFiles getTlsFiles(String role) {
        Path directory = configuration.getTlsDirectory();
        return new TlsFiles(
                directory.resolve(role + ".pem"),
                directory.resolve(role + "-key.pem"),
                configuration.getTrustedCertificates());
    }

    private String createManagerName() {
        try {
            Optional<String> address = findListenAddress(ConfigKeys.MANAGER_ADDRESS);
            // Managers on different hosts can all listen on 127.0.0.1, and their names must differ.
            boolean identifiesHost = address.isPresent()
                    && !Set.of("127.0.0.1", "::1", "localhost").contains(address.get());
            return (identifiesHost ? address.get() : InetAddress.getLocalHost().getHostName()) + ":"
                    + getApiSettings().port();
        } catch (UnknownHostException e) {
            throw new InvalidInputException(
                    "name is required, because this host's name does not resolve: " + e.getMessage(), e);
        }
    }

    /** systemd sets {@code STATE_DIRECTORY}. */
    private static Path getDefaultStateDirectory(String address, int port) {
        String systemdDirectory = System.getenv("STATE_DIRECTORY");
        return systemdDirectory != null
                ? Path.of(systemdDirectory)
                : Path.of(System.getProperty("user.home"), ".cache", "schemafence", "agent-" + address + "-" + port);
    }

    private static InetAddress resolveAddress(String host) {
        try {
            return InetAddress.getByName(host);
        } catch (UnknownHostException e) {
            throw new InvalidInputException("listen_address '" + host + "' does not resolve", e);
        }
    }
}
