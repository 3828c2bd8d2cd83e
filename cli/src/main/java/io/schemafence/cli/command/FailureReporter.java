package io.schemafence.cli.command;

import io.schemafence.cli.config.ConfigurationException;
import io.schemafence.cli.output.Output;
import io.schemafence.manager.api.ApiException;
import java.net.HttpURLConnection;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an exception into a message, a JSON document if one was requested, and an exit code. */
public final class FailureReporter
        implements CommandLine.IParameterExceptionHandler, CommandLine.IExecutionExceptionHandler {
    private final Output output;

    public FailureReporter(Output output) {
        this.output = output;
    }

    @Override
    public int handleParseException(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        output.printFailure("invalid_usage", String.valueOf(exception.getMessage()));
        boolean suggested = UnmatchedArgumentException.printSuggestions(exception, command.getErr());
        if (suggested || command.getSubcommands().isEmpty()) {
            output.printMessage("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        } else {
            command.usage(command.getErr());
        }
        return ExitCode.USAGE;
    }

    @Override
    public int handleExecutionException(Exception exception, CommandLine command, CommandLine.ParseResult result) {
        if (exception instanceof ConfigurationException) {
            output.printFailure("invalid_configuration", String.valueOf(exception.getMessage()));
            return ExitCode.USAGE;
        }
        ApiException failure = ApiException.from(exception);
        if (failure.getReasonCode().equals(ApiException.INTERNAL_ERROR)) {
            LoggerFactory.getLogger(FailureReporter.class).debug("The command failed", exception);
        }
        output.printFailure(failure.getReasonCode(), failure.getReason());
        return failure.getHttpStatus() == HttpURLConnection.HTTP_BAD_REQUEST ? ExitCode.USAGE : ExitCode.FAILURE;
    }
}
