package io.schemafence.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;

/** A command that sends one request to a manager and prints the response. */
abstract class SingleCallCommand extends Subcommand {
    abstract ApiCall createCall();

    abstract String renderResponse(JsonNode response);

    @Override
    public final Integer call() throws InterruptedException {
        ApiCall call = createCall();
        JsonNode response = getClient().sendChange(call);
        getOutput().printWarnings(response);
        getOutput().printResult(response, this::renderResponse);
        return ExitCode.SUCCESS;
    }
}
