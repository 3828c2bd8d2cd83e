package io.schemafence.cli.service;

import io.schemafence.agent.Agent;
import io.schemafence.cli.config.ServiceConfiguration;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

@Command(name = "agent", description = "Run a node's agent in the foreground, as the user that runs Cassandra.")
final class AgentCommand extends ServiceCommand {
    @Override
    List<AutoCloseable> startService(ServiceConfiguration configuration) throws IOException {
        return List.of(Agent.start(configuration.getAgentSettings()));
    }
}
