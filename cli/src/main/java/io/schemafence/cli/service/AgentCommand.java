package io.schemafence.cli.service;

import io.schemafence.agent.Agent;
import io.schemafence.cli.config.ServiceConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "agent", description = "Run a node's agent in the foreground, as the user that runs Cassandra.")
final class AgentCommand extends ServiceCommand {
    /** Without it, the log raises client latency (journal/idle-priority.md). No default can know that a cgroup excludes Cassandra. */
    @Option(
            names = "--cpu-cgroup",
            paramLabel = "DIR",
            description =
                    "The agent's own cgroup, whose cpu.idle it sets for background work. The systemd unit passes it.")
    Optional<Path> cpuCgroup = Optional.empty();

    @Override
    List<AutoCloseable> startService(ServiceConfiguration configuration) throws IOException {
        return List.of(Agent.start(configuration.getAgentSettings(cpuCgroup)));
    }
}
