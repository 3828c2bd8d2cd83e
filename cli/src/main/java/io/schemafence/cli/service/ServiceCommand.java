package io.schemafence.cli.service;

import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.config.ServiceConfiguration;
import io.schemafence.cli.output.LogConfigurator;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** Runs a service until the JVM receives SIGTERM or SIGINT, then closes it. */
abstract class ServiceCommand extends Subcommand {
    @Option(names = "--listen-address", paramLabel = "ADDRESS", description = "Replace the configured listen address.")
    Optional<String> listenAddress = Optional.empty();

    /** Starts the service and returns its parts in the order in which they are closed. */
    abstract List<AutoCloseable> startService(ServiceConfiguration configuration) throws IOException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        LogConfigurator.enableServiceLogs();
        List<AutoCloseable> parts = startService(new ServiceConfiguration(getConfiguration(), listenAddress));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> parts.forEach(ServiceCommand::closePart), "shutdown"));
        Thread.currentThread().join();
        return ExitCode.SUCCESS;
    }

    private static void closePart(AutoCloseable part) {
        try {
            part.close();
        } catch (Exception e) {
            LoggerFactory.getLogger(ServiceCommand.class)
                    .warn("Cannot close {}", part.getClass().getSimpleName(), e);
        }
    }
}
