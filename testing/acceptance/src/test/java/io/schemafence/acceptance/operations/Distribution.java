package io.schemafence.acceptance.operations;

import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** An unpacked package. A build with {@code -Dquick} writes the packages only with {@code -Pdistribution}. */
record Distribution(Path directory, Map<String, String> environment) {
    static Distribution unpack(Path directory, Map<String, String> environment) throws IOException {
        return unpack(System.getProperty("schemafence.distribution"), directory, environment);
    }

    static Distribution unpackNodePackage(Path directory, Map<String, String> environment) throws IOException {
        return unpack(System.getProperty("schemafence.node.package"), directory, environment);
    }

    private static Distribution unpack(String archive, Path directory, Map<String, String> environment)
            throws IOException {
        Files.createDirectories(directory);
        CommandResult.runCommand(
                        List.of(
                                "tar",
                                "-xzf",
                                archive,
                                "--no-same-owner",
                                "--strip-components=1",
                                "-C",
                                directory.toString()),
                        Map.of(),
                        Polling.TIMEOUT)
                .requireSuccess();
        return new Distribution(directory, environment);
    }

    CommandResult runCli(Path configFile, Object... arguments) {
        return CommandResult.runCommand(buildCommand(configFile, arguments), environment, Polling.TIMEOUT);
    }

    /** Describes an agent or a manager that is ready once {@code endpoint} accepts connections. */
    ManagedProcess describeService(Path configFile, InetSocketAddress endpoint, Object... arguments) {
        return new ManagedProcess(arguments[0] + " " + endpoint, configFile.getParent()) {
            @Override
            protected List<String> prepareCommand() {
                return buildCommand(configFile, arguments);
            }

            @Override
            protected boolean isReady() {
                return Polling.isListening(endpoint.getHostString(), endpoint.getPort());
            }

            @Override
            protected Map<String, String> getEnvironment() {
                Map<String, String> variables = new HashMap<>(environment);
                variables.put("STATE_DIRECTORY", getDirectory().resolve("state").toString());
                return variables;
            }
        };
    }

    private List<String> buildCommand(Path configFile, Object... arguments) {
        return Stream.concat(
                        Stream.of(directory.resolve("bin/schemafence"), "--config", configFile), Stream.of(arguments))
                .map(Object::toString)
                .toList();
    }
}
