package io.schemafence.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.output.JsonTrees;
import io.schemafence.cli.output.Output;
import io.schemafence.cli.output.ProgressLine;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.Repository;
import io.schemafence.store.ObjectStore;
import io.schemafence.testkit.bench.Report;
import io.schemafence.testkit.bench.Roofline;
import io.schemafence.testkit.cluster.Cli;
import io.schemafence.testkit.dataset.Traffic;
import io.schemafence.testkit.process.Unchecked;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Selects how a benchmark requests its backups. */
final class BackupRequestOption {
    @Option(
            names = "--api",
            description =
                    "Request backups through the REST API, so that no command's JVM starts beside the load generator.")
    boolean usesApi;

    /** Each call of the result takes a backup, and returns its document whatever its status. */
    Supplier<JsonNode> createRequester(Cli cli) {
        return usesApi
                ? createApiRequester(createClient(cli))
                : () -> cli.run("backup", "--json").parseJson();
    }

    /** First measures the latency of the store in the configuration of {@code cli}. */
    BackupTimer createTimer(Cli cli, Traffic traffic, Report report, PrintWriter stdout) {
        try (ObjectStore store =
                Repository.openStore(Configuration.load(cli.configFile().path()).getRepositorySettings())) {
            return new BackupTimer(
                    createRequester(cli), traffic, Roofline.measureRequestSeconds(store), report, stdout);
        }
    }

    static Supplier<JsonNode> createApiRequester(ManagerClient client) {
        return () -> Unchecked.call(() -> {
            BackupId id = BackupId.generate();
            return client.awaitOperation(
                    client.sendRequest(ApiCall.of("POST", "backups")
                            .withBody(JsonTrees.createObject().put("id", id.value()))),
                    ApiCall.getOperation(id),
                    new ProgressLine(createSilentOutput(), running -> ""));
        });
    }

    static ManagerClient createClient(Cli cli) {
        return new ManagerClient(Configuration.load(cli.configFile().path()).getClientSettings(), createSilentOutput());
    }

    private static Output createSilentOutput() {
        PrintWriter discarded = new PrintWriter(Writer.nullWriter());
        return new Output(discarded, discarded, true);
    }
}
