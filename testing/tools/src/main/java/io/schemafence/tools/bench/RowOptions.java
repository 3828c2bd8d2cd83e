package io.schemafence.tools.bench;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import io.schemafence.testkit.dataset.Dataset;
import io.schemafence.testkit.dataset.StreamPrefix;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Selects generated rows, and this machine's share of the work on them. */
final class RowOptions {
    @Parameters(
            arity = "1..*",
            paramLabel = "ID:TABLES:ROW_BYTES:ROWS",
            description = "The first ROWS rows of the stream ID.")
    List<String> prefixes = new ArrayList<>();

    @Option(names = "--shard", paramLabel = "INDEX", description = "This machine's share, from 0.")
    int shardIndex;

    @Option(names = "--shards", paramLabel = "COUNT", description = "The number of shares (default: ${DEFAULT-VALUE}).")
    int shardCount = 1;

    List<StreamPrefix> parsePrefixes(Dataset dataset) {
        checkInput(
                shardIndex >= 0 && shardIndex < shardCount,
                "--shard must be from 0 to %s, but is %s",
                shardCount - 1,
                shardIndex);
        return prefixes.stream().map(text -> StreamPrefix.parse(dataset, text)).toList();
    }

    boolean isInShard(long index) {
        return index % shardCount == shardIndex;
    }
}
