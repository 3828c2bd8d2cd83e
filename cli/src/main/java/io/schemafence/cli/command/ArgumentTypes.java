package io.schemafence.cli.command;

import io.schemafence.cli.config.Quantities;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.OperationId;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts arguments to typed IDs and durations, so that a malformed one is a usage error. */
public final class ArgumentTypes {
    private ArgumentTypes() {}

    /** Applies to the subcommands that {@code commandLine} already has. */
    public static void registerConverters(CommandLine commandLine) {
        commandLine.registerConverter(BackupId.class, new Converter<>(BackupId::parse));
        commandLine.registerConverter(OperationId.class, new Converter<>(OperationId::parse));
        commandLine.registerConverter(HostId.class, new Converter<>(HostId::parse));
        commandLine.registerConverter(Duration.class, new Converter<>(Quantities::parseDuration));
    }

    /** Not a lambda, which would exclude {@link ITypeConverter} and its 30 subclasses from the class data archive. */
    private record Converter<T>(Function<String, T> parser) implements ITypeConverter<T> {
        @Override
        public T convert(String text) {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }
}
