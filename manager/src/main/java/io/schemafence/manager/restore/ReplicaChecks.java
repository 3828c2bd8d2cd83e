package io.schemafence.manager.restore;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.data.DataLoader;
import io.schemafence.manager.restore.data.LoadRequests;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.Findings;
import io.schemafence.manager.restore.plan.SourceSelection;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.ring.Ring;
import io.schemafence.protocol.agent.ExpiredRows;
import io.schemafence.protocol.agent.RestoreEstimate;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.ClusterMember;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks, before a restore, that enough replicas are reachable and that they have room for their rows. */
final class ReplicaChecks {
    private final TargetNodes nodes;
    private final Findings findings;

    ReplicaChecks(TargetNodes nodes, Findings findings) {
        this.nodes = nodes;
        this.findings = findings;
    }

    /** Returns what each reachable node would load. A dry run takes longer for a closer estimate. */
    List<RestorePreview.Node> checkReplicas(RestoreId id, RestorePlan plan, SourceSelection selection, boolean dryRun)
            throws InterruptedException {
        LoadRequests requests = new LoadRequests(id, plan);
        nodes.watchKeyspaces(requests.listKeyspaces(), new Epoch(plan.getEpoch()));
        Ring ring = nodes.getRing();
        Map<HostId, RestoreEstimate> estimates = LoopFutures.awaitResult(
                nodes.getLoop(),
                new DataLoader(nodes, new LoadRequests(id, addViewsAsTables(plan, selection)), () -> 0)
                        .estimateSizes(dryRun));
        nodes.describeMissingQuorum().ifPresent(findings::addProblem);
        for (HostId hostId : Sets.difference(ring.getReplicas(), estimates.keySet())) {
            findings.addWarning("Node " + ring.getMember(hostId).getAddress()
                    + " was unreachable when the restore was planned; it is filled when it returns");
        }
        ring.findDatacentersWithoutQuorum(estimates.keySet())
                .forEach(datacenter -> findings.addWarning("Datacenter " + datacenter
                        + " has no LOCAL_QUORUM for some rows until its unreachable nodes are filled"));
        warnOfExpiredRows(plan, estimates.values());
        return estimates.entrySet().stream()
                .map(estimate -> checkFreeSpace(ring.getMember(estimate.getKey()), estimate.getValue()))
                .toList();
    }

    /** A view is rebuilt from its base table, and then takes about as much space as a restore of its saved files would. */
    private static RestorePlan addViewsAsTables(RestorePlan plan, SourceSelection selection) {
        RestorePlan.Builder extended = plan.toBuilder();
        selection
                .getTables()
                .forEach(table -> table.views()
                        .forEach(view -> extended.addTablesBuilder()
                                .setSourceId(view.getId())
                                .setSourceKeyspace(table.source().getKeyspace())
                                .setTarget(view)));
        return extended.build();
    }

    private RestorePreview.Node checkFreeSpace(ClusterMember node, RestoreEstimate estimate) {
        long peakBytes =
                estimate.getRestoredBytes() + Math.max(estimate.getRestoredBytes() / 2, estimate.getLogSortBytes());
        if (peakBytes > estimate.getFreeBytes()) {
            findings.addProblem("Node " + node.getAddress() + " needs up to " + peakBytes + " bytes of disk, but has "
                    + estimate.getFreeBytes() + " free");
        }
        return new RestorePreview.Node(
                HostId.fromBytes(node.getHostId()),
                node.getAddress(),
                estimate.getDownloadBytes(),
                estimate.getRestoredBytes(),
                estimate.getFreeBytes());
    }

    private void warnOfExpiredRows(RestorePlan plan, Collection<RestoreEstimate> estimates) {
        Map<ByteString, Double> fractions = estimates.stream()
                .flatMap(estimate -> estimate.getExpiredRowsList().stream())
                .collect(Collectors.groupingBy(
                        ExpiredRows::getSourceTableId, Collectors.averagingDouble(ExpiredRows::getFraction)));
        for (TablePlan table : plan.getTablesList()) {
            Double fraction = fractions.get(table.getSourceId());
            if (fraction != null) {
                findings.addWarning("About " + (int) Math.ceil(100 * fraction) + "% of the saved values of table "
                        + TableName.of(table.getTarget())
                        + " have expired by TTL since the backup, and are not readable after the restore");
            }
        }
    }
}
