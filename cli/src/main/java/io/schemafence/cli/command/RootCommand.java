package io.schemafence.cli.command;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Holds the options that are accepted before and after any subcommand. */
@Command(
        name = "schemafence",
        description = "Schema-fenced incremental backup and restore for Apache Cassandra 6.",
        synopsisSubcommandLabel = "COMMAND",
        versionProvider = RootCommand.VersionProvider.class,
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:Success",
            "1:Failed or refused",
            "2:Wrong usage or configuration",
            "3:A backup saved data, but is data_only or incomplete"
        })
public final class RootCommand {
    private static final String DEFAULT_CONFIG_FILE = "/etc/schemafence/schemafence.yaml";

    @Option(
            names = "--config",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "The configuration (default: $SCHEMAFENCE_CONFIG, then " + DEFAULT_CONFIG_FILE + ").")
    @Nullable
    String configFile;

    @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print one JSON document, on failure too.")
    boolean json;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Print this help.")
    boolean helpRequested;

    @Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Print the version.")
    boolean versionRequested;

    private final Session session;

    public RootCommand(Session session) {
        this.session = session;
    }

    Session getSession() {
        return session;
    }

    /** Returns the file that {@code --config} names, or the default if {@code optionValue} is null. */
    public static Path resolveConfigFile(@Nullable String optionValue) {
        if (optionValue != null) {
            return Path.of(optionValue);
        }
        String variable = System.getenv("SCHEMAFENCE_CONFIG");
        return Path.of(variable == null || variable.isEmpty() ? DEFAULT_CONFIG_FILE : variable);
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"schemafence " + RootCommand.class.getPackage().getImplementationVersion()};
        }
    }
}
