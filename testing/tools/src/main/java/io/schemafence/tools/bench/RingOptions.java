package io.schemafence.tools.bench;

import io.schemafence.testkit.scale.Ring;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options with which a step finds its ring. */
final class RingOptions {
    @Option(
            names = "--ring-directory",
            paramLabel = "DIR",
            description = "The output of 'plan', at the same path on every machine (default: ${DEFAULT-VALUE}).")
    Path ringDirectory = Path.of("ring");

    @Option(
            names = "--data-directory",
            paramLabel = "DIR",
            description = "This machine's data and logs (default: ${DEFAULT-VALUE}).")
    Path dataDirectory = Path.of("ring-data");

    @Option(names = "--address", paramLabel = "IP", description = "This machine (default: ${DEFAULT-VALUE}).")
    String address = "127.0.10.1";

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Replace a value of schemafence.yaml. KEY is a dotted path.")
    Map<String, String> config = new LinkedHashMap<>();

    Ring openRing() throws IOException {
        return new Ring(ringDirectory.toAbsolutePath(), dataDirectory.toAbsolutePath());
    }
}
