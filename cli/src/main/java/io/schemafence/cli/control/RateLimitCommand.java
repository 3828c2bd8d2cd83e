package io.schemafence.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.config.Quantities;
import io.schemafence.cli.output.Formats;
import io.schemafence.cli.output.JsonTrees;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "rate-limit", description = "Cap each node's upload rate, in running backups too.")
final class RateLimitCommand extends SingleCallCommand {
    @Parameters(paramLabel = "RATE", description = "Such as 50MiB/s or 400Mbit/s, or 'unlimited'.")
    String rate = "";

    @Override
    ApiCall createCall() {
        ObjectNode body = JsonTrees.createObject();
        return ApiCall.of("PUT", "rate-limit").withBody(body.put("bytes_per_second", Quantities.parseRate(rate)));
    }

    @Override
    String renderResponse(JsonNode response) {
        return "Upload rate limit: " + renderRate(response.path("bytes_per_second"));
    }

    static String renderRate(JsonNode bytesPerSecond) {

        return bytesPerSecond.asLong() == 0 ? "unlimited" : Formats.formatBytes(bytesPerSecond) + "/s per node";
    }
}
