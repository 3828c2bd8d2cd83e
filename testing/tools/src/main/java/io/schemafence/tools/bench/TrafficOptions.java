package io.schemafence.tools.bench;

import io.schemafence.testkit.dataset.Dataset;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.dataset.StreamPrefix;
import io.schemafence.testkit.dataset.Traffic;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Selects the rows and the rate of a ring's client traffic. */
final class TrafficOptions {
    @Parameters(paramLabel = "ID:TABLES:ROW_BYTES:ROWS", description = "The stream to write.")
    String newRows = "";

    @Option(
            names = "--read",
            paramLabel = "ID:TABLES:ROW_BYTES:ROWS",
            description = "Rows written earlier, which are read too.")
    List<String> existingRows = new ArrayList<>();

    @Option(
            names = "--write-rate",
            paramLabel = "COUNT",
            description = "Writes per second (default: ${DEFAULT-VALUE}).")
    int writeRate = 1000;

    @Option(names = "--no-schema-changes", description = "Only write and read.")
    boolean schemaChangesDisabled;

    StreamPrefix parseNewRows(Dataset dataset) {
        return StreamPrefix.parse(dataset, newRows);
    }

    Traffic startTraffic(RowClient client, Dataset dataset) {
        Traffic traffic = new Traffic(
                client,
                existingRows.stream()
                        .map(text -> StreamPrefix.parse(dataset, text))
                        .toList(),
                parseNewRows(dataset).stream(),
                writeRate);
        if (!schemaChangesDisabled) {
            traffic.startSchemaChanges();
        }
        return traffic;
    }
}
