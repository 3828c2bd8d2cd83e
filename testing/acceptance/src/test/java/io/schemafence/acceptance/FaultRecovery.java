package io.schemafence.acceptance;

import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.ManagedProcess;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The processes of {@code cluster} that ran when a test method began, to which {@link #endFaults} returns. */
record FaultRecovery(
        TestCluster cluster, List<CassandraNode> nodes, List<Optional<Long>> nodePids, List<ServiceProcess> services) {
    static FaultRecovery recordProcesses(TestCluster cluster) {
        List<CassandraNode> nodes = cluster.getRunningNodes();
        return new FaultRecovery(
                cluster,
                nodes,
                listPids(nodes),
                Stream.concat(cluster.getAgents().stream(), cluster.getManagers().stream())
                        .filter(ManagedProcess::isRunning)
                        .toList());
    }

    /** Each step needs the earlier ones: a paused node answers no JMX call, and a filtered one never reaches the newest epoch. */
    void endFaults() {
        if (cluster.isClosed()) {
            return;
        }
        List<ManagedProcess> processes =
                Stream.<ManagedProcess>concat(nodes.stream(), services.stream()).toList();
        boolean hasNodeFault = !listPids(nodes).equals(nodePids)
                || nodes.stream().anyMatch(node -> node.isPaused() || node.hasUsedMessageFilter());
        processes.stream().filter(ManagedProcess::isPaused).forEach(ManagedProcess::resume);
        cluster.getRunningNodes().stream()
                .filter(CassandraNode::hasUsedMessageFilter)
                .forEach(CassandraNode::clearMessageFilters);
        startProcesses(nodes);
        startProcesses(services);
        if (hasNodeFault) {
            // A cluster with authentication refuses the shared session.
            if (cluster.hasSession()) {
                cluster.awaitConnectivity();
            } else {
                cluster.awaitAllNodesLive();
            }
            cluster.awaitSchemaAgreement();
        }
        cluster.removeRateLimit();
    }

    private static List<Optional<Long>> listPids(List<CassandraNode> nodes) {
        return nodes.stream().map(ManagedProcess::findPid).toList();
    }

    private static void startProcesses(List<? extends ManagedProcess> processes) {
        List<? extends ManagedProcess> stopped =
                processes.stream().filter(process -> !process.isRunning()).toList();
        stopped.forEach(ManagedProcess::launch);
        stopped.forEach(ManagedProcess::awaitReady);
    }
}
