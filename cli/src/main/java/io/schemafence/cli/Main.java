package io.schemafence.cli;

import com.github.luben.zstd.util.ZstdVersion;
import io.schemafence.cli.command.ArgumentTypes;
import io.schemafence.cli.command.FailureReporter;
import io.schemafence.cli.command.RootCommand;
import io.schemafence.cli.command.Session;
import io.schemafence.cli.output.Output;
import io.schemafence.cli.startup.Preloader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import picocli.CommandLine;

/** Runs one command and exits with its {@link ExitCode}. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        // picocli would search every jar for Groovy, and load JDBC and time classes that no option has.
        System.setProperty("picocli.disable.closures", "true");
        System.setProperty("picocli.converters.excludes", "java.(sql|time).*");
        selectNativeLibrary();
        System.exit(executeCommand(
                new PrintWriter(System.out, true, StandardCharsets.UTF_8),
                new PrintWriter(System.err, true, StandardCharsets.UTF_8),
                arguments));
    }

    /** Otherwise zstd-jni unpacks its library into the temporary directory, which may be mounted noexec. */
    private static void selectNativeLibrary() {
        String homeDirectory = System.getProperty("schemafence.home");
        if (homeDirectory != null) {
            Path library = Path.of(
                    homeDirectory,
                    "native",
                    System.getProperty("os.name").toLowerCase(Locale.ROOT),
                    System.getProperty("os.arch"),
                    "libzstd-jni-" + ZstdVersion.VERSION + ".so");
            if (Files.isReadable(library)) {
                System.getProperties()
                        .putIfAbsent("ZstdNativePath", library.toAbsolutePath().toString());
            }
        }
    }

    /** Runs a command in this JVM and returns its exit code. */
    public static int executeCommand(PrintWriter stdout, PrintWriter stderr, String... arguments) {
        // A usage error can stop the parser before it reaches --json.
        Output output = new Output(stdout, stderr, List.of(arguments).contains("--json"));
        Session session = new Session(output);
        ArgumentScan scan = ArgumentScan.of(arguments);
        if (Collections.disjoint(List.of(arguments), List.of("-h", "--help"))) {
            startPreloading(session, () -> RootCommand.resolveConfigFile(scan.configFile()));
        }
        FailureReporter reporter = new FailureReporter(output);
        return createCommandLine(session, Subcommands.selectNames(scan.commandName()))
                .setOut(stdout)
                .setErr(stderr)
                .setParameterExceptionHandler(reporter)
                .setExecutionExceptionHandler(reporter)
                .execute(arguments);
    }

    /** bin/schemafence sets the property for the commands that call a manager or read the repository. */
    private static void startPreloading(Session session, Supplier<Path> configFile) {
        switch (System.getProperty("schemafence.preload", "")) {
            case "manager" ->
                Preloader.preloadManagerClient(
                        () -> session.getClient(configFile.get()).awaitConnection());
            case "repository" -> Preloader.preloadRepository(session, configFile);
            default -> {}
        }
    }

    static CommandLine createCommandLine(Session session, List<String> subcommandNames) {
        CommandLine commandLine = new CommandLine(new RootCommand(session));
        for (String name : subcommandNames) {
            commandLine.addSubcommand(name, Subcommands.loadClass(name));
        }
        ArgumentTypes.registerConverters(commandLine);
        return commandLine.setExpandAtFiles(false).setCaseInsensitiveEnumValuesAllowed(true);
    }
}
