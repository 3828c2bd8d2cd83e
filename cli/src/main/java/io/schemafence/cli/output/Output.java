package io.schemafence.cli.output;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.manager.api.ApiException;
import io.schemafence.manager.api.ApiJson;
import java.io.PrintWriter;
import java.util.function.Function;

/** Prints a command's one result on stdout, as text or as JSON, and everything else on stderr. */
public record Output(PrintWriter stdout, PrintWriter stderr, boolean json) {
    /** Prints {@code result}, a JSON tree or a record, or without {@code --json} the text that {@code renderer} derives. */
    public void printResult(Object result, Function<JsonNode, String> renderer) {
        JsonNode document = result instanceof JsonNode tree ? tree : ApiJson.toTree(result);
        stdout.println(
                json
                        ? JsonTrees.format(document)
                        : Formats.replaceControlCharacters(
                                renderer.apply(document).stripTrailing()));
    }

    public void printMessage(String message) {
        stderr.println(Formats.replaceControlCharacters(message));
    }

    public void printFailure(String reasonCode, String reason) {
        printMessage("error: " + reason);
        if (json) {
            stdout.println(JsonTrees.format(ApiException.createDocument(reasonCode, reason)));
        }
    }

    /** Prints the elements of the field {@code warnings} of {@code result} as messages. */
    public void printWarnings(JsonNode result) {
        result.path("warnings").forEach(warning -> printMessage("warning: " + warning.asText()));
    }
}
