package io.schemafence.tools.local;

import io.schemafence.testkit.cluster.LocalCluster;
import picocli.CommandLine.Command;

/** Groups the commands that manage a local cluster. */
@Command(
        name = "local",
        description = "Run Cassandra nodes, agents and managers on this machine.",
        subcommands = {LocalUpCommand.class, LocalCommand.Start.class, LocalCommand.Down.class})
public final class LocalCommand {
    @Command(
            name = "start",
            description = "Start whichever processes of the cluster are not running, on the same disks.")
    static final class Start extends ClusterCommand {
        @Override
        public Integer call() {
            LocalCluster cluster = LocalCluster.open(getDirectory());
            cluster.start();
            return printCluster(cluster, "The cluster is ready.");
        }
    }

    @Command(name = "down", description = "Stop the processes of the cluster. Its files stay.")
    static final class Down extends ClusterCommand {
        @Override
        public Integer call() {
            LocalCluster cluster = LocalCluster.open(getDirectory());
            cluster.stop();
            return printCluster(cluster, "The cluster is stopped. Its files stay in " + cluster.getDirectory());
        }
    }
}
