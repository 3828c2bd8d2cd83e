package io.schemafence.tools.local;

import static java.util.Objects.requireNonNull;

import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.testkit.cluster.LocalCluster;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command on the local cluster in one directory. Its JSON result is the content of cluster.json. */
abstract class ClusterCommand extends Subcommand {
    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The directory of the cluster.")
    @Nullable
    Path directory;

    final Path getDirectory() {
        return requireNonNull(directory);
    }

    final int printCluster(LocalCluster cluster, String text) {
        getOutput().printResult(cluster.writeDescription(), json -> text);
        return ExitCode.SUCCESS;
    }
}
