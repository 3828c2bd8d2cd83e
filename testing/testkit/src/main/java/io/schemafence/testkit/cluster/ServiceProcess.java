package io.schemafence.testkit.cluster;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Polling;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** One agent or manager process. Each start combines the shared configuration file with this process's overrides. */
public final class ServiceProcess extends ManagedProcess {
    public static final int MANAGER_PORT = 8480;
    public static final int AGENT_PORT = 8481;
    public static final int PEER_PORT = 8482;

    private final String subcommand;
    private final String address;
    private final Cli cli;
    private final Map<String, Object> overrides = new ConcurrentHashMap<>();
    private final List<String> jvmFlags = new CopyOnWriteArrayList<>();

    private ServiceProcess(String subcommand, Path directory, String address, int port, Cli cli) {
        super(subcommand + " " + address, directory.toAbsolutePath());
        this.subcommand = subcommand;
        this.address = address;
        this.cli = cli;
        overrides.put(subcommand + ".listen_address", address);
        overrides.put(subcommand + ".port", port);
    }

    /** Describes the agent of {@code node} without starting it. It attaches the plugin if the node has none. */
    public static ServiceProcess createAgent(Path directory, CassandraNode node, Cli cli) {
        ServiceProcess agent = new ServiceProcess("agent", directory, node.getAddress(), AGENT_PORT, cli);
        if (node.getSettings().pluginEnabled()) {
            agent.putConfig("agent.plugin_socket", node.getPluginSocket().toString());
        } else {
            agent.putConfig(
                    "agent.cassandra_config",
                    node.getDirectory().resolve("conf/cassandra.yaml").toString());
        }
        agent.putConfig("agent.state_directory", agent.getStateDirectory().toString());
        return agent;
    }

    /** Describes a manager without starting it. */
    public static ServiceProcess createManager(Path directory, String address, Cli cli) {
        return new ServiceProcess("manager", directory, address, MANAGER_PORT, cli);
    }

    /** Overrides a dotted configuration key for this process, from its next start by this object. */
    public void putConfig(String key, Object value) {
        overrides.put(key, value);
    }

    /** Adds JVM flags for this process, from its next start by this object. */
    public void addJvmFlags(String... flags) {
        jvmFlags.addAll(List.of(flags));
    }

    /** Runs an agent in the cgroup {@code directory} as its systemd unit would, from its next start by this object. */
    public void setCpuCgroup(Path directory) {
        String script = "mkdir -p \"$0\" && echo $$ > \"$0/cgroup.procs\" && exec \"$@\" --cpu-cgroup \"$0\"";
        setCommandMapper(command -> Stream.concat(Stream.of("sh", "-c", script, directory.toString()), command.stream())
                .toList());
    }

    /** Returns the control of this process's background tasks, which works from its next start by this object. */
    public TaskControl enableTaskControl() {
        TaskControl control = new TaskControl(getDirectory().resolve("tasks.sock"));
        setCommandMapper(command -> {
            List<String> controlled = new ArrayList<>(command);
            controlled.addAll(
                    command.indexOf(Installation.MAIN_CLASS),
                    List.of(ControlledMain.class.getName(), control.socket().toString()));
            return controlled;
        });
        return control;
    }

    /** Runs a command with the configuration of this process's last start, as on its host. */
    @CanIgnoreReturnValue
    public CommandResult runCli(String... arguments) {
        return new Cli(new ConfigFile(getDirectory().resolve("schemafence.yaml")), cli.environment(), cli.profile())
                .run(arguments)
                .requireSuccess();
    }

    public String getAddress() {
        return address;
    }

    public int getPort() {
        return (Integer) requireNonNull(overrides.get(subcommand + ".port"));
    }

    public String getUrl() {
        return "https://" + address + ":" + getPort();
    }

    /** Returns the directory of an agent's local state. */
    public Path getStateDirectory() {
        return getDirectory().resolve("state");
    }

    /** Returns the running SSTable workers of an agent. */
    public List<ProcessHandle> findWorkers() {
        return findPid().flatMap(ProcessHandle::of).stream()
                .flatMap(ProcessHandle::descendants)
                .filter(process -> process.info().commandLine().orElse("").contains(".sock.d/jvm"))
                .toList();
    }

    @Override
    protected List<String> prepareCommand() {
        ConfigFile configFile = cli.configFile().writeCopy(getDirectory().resolve("schemafence.yaml"), overrides);
        return cli.buildCommand(configFile, jvmFlags, subcommand);
    }

    @Override
    protected Map<String, String> getEnvironment() {
        return cli.buildEnvironment(jvmFlags);
    }

    @Override
    protected boolean isReady() {
        return Polling.isListening(address, getPort());
    }
}
