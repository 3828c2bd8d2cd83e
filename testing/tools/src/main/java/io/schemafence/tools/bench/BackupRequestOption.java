package io.schemafence.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.output.JsonTrees;
import io.schemafence.cli.output.Output;
import io.schemafence.cli.output.ProgressLine;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.scale.Ring;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Selects how a step requests its backups. */
final class BackupRequestOption {
    @Option(
            names = "--api",
            description =
                    "Request backups through the REST API, so that no command's JVM starts beside the load generator.")
    boolean usesApi;

    /** Each call of the result takes a backup, and returns its document whatever its status. */
    Supplier<JsonNode> createRequester(Ring ring) {
        if (!usesApi) {
            return () -> ring.getCli().run("backup", "--json").parseJson();
        }
        ManagerClient client = createClient(ring);
        return () -> Unchecked.call(() -> {
            BackupId id = BackupId.generate();
            return client.awaitOperation(
                    client.sendRequest(ApiCall.of("POST", "backups")
                            .withBody(JsonTrees.createObject().put("id", id.value()))),
                    ApiCall.getOperation(id),
                    new ProgressLine(createSilentOutput(), running -> ""));
        });
    }

    static ManagerClient createClient(Ring ring) {
        return new ManagerClient(
                Configuration.load(ring.getCli().configFile().path()).getClientSettings(), createSilentOutput());
    }

    private static Output createSilentOutput() {
        PrintWriter discarded = new PrintWriter(Writer.nullWriter());
        return new Output(discarded, discarded, true);
    }
}
