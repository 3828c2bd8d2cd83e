package io.schemafence.repository.coverage;

import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.id.HostId;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * A {@link DataGap} as the CLI and the API show it.
 *
 * @param keyspaces empty if the gap concerns every keyspace
 * @param cause a stable code
 */
public record UncountedReplica(
        String hostId, String address, List<String> keyspaces, String cause, String message, String remedy) {
    private static final int MAX_NAMED_KEYSPACE_COUNT = 5;

    /** Describes the gaps of a backup's saved nodes. An unchecked node is named only if coverage needed it. */
    public static List<UncountedReplica> listReplicas(RootManifest root) {
        return root.getNodesList().stream()
                .flatMap(saved -> saved.getDataGapsList().stream()
                        .filter(gap -> isRelevant(gap, root.getCoverage()))
                        .map(gap -> describeGap(
                                HostId.fromBytes(saved.getNode().getHostId()),
                                saved.getNode().getAddress(),
                                gap)))
                .toList();
    }

    /** Returns whether to name a gap next to the coverage that was computed with it. */
    public static boolean isRelevant(DataGap gap, CoverageLevel coverage) {
        return gap.getCause() != DataGap.Cause.UNCHECKED || coverage == CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT;
    }

    public static UncountedReplica describeGap(HostId hostId, String address, DataGap gap) {
        return new UncountedReplica(
                hostId.toString(),
                address,
                List.copyOf(gap.getKeyspacesList()),
                gap.getCause().name().toLowerCase(Locale.ROOT),
                "Node " + address + " may lack data of " + describeKeyspaces(gap.getKeyspacesList()) + ": "
                        + describeCause(gap.getCause()),
                describeRemedy(address, gap));
    }

    private static String describeKeyspaces(List<String> keyspaces) {
        int omittedCount = keyspaces.size() - MAX_NAMED_KEYSPACE_COUNT;
        return keyspaces.isEmpty()
                ? "any keyspace"
                : keyspaces.stream().limit(MAX_NAMED_KEYSPACE_COUNT).collect(Collectors.joining(", "))
                        + (omittedCount > 0 ? " and " + omittedCount + " more keyspaces" : "");
    }

    private static String describeCause(DataGap.Cause cause) {
        return switch (cause) {
            case UNCHECKED -> "it has not checked its disk and the metadata log up to the current placement";
            case REPLICATION_CHANGED -> "the replication was changed, which streams nothing";
            case REPLICA_REMOVED -> "another replica left, and no node took over its share of each write quorum";
            case JOINED_WITHOUT_STREAMING -> "it joined without streaming";
            case REPLACED_NODE -> "it replaced a dead node, and copied each range from at most one other replica";
            case NODE_REMOVED -> "a dead node was removed, and could not stream its own data";
            case INHERITED -> "it took ranges over from a replica that may have lacked data";
            case FILES_LOST -> "SSTables or unflushed writes were lost while it was down";
            case DISK_ROLLED_BACK -> "it restarted with an older or empty disk";
            case REPAIRED_DATA_MISSING -> "an incremental repair does not send the data that was repaired before";
            case CRASHED -> "it crashed, or stopped while the plugin was not loaded to record a drain";
            case UNSYNCED_WRITES_LOST -> "it crashed, and lost the writes that its commit log had not synced";
            case LOG_UNREADABLE ->
                "an entry of the cluster metadata log is missing or unreadable, and may have moved ranges";
            case RESTORE_PENDING -> "a restore has completed without it";
            case UNRECOGNIZED -> "a newer version of schemafence has recorded the cause";
        };
    }

    private static String describeRemedy(String address, DataGap gap) {
        if (gap.getCause() == DataGap.Cause.UNCHECKED) {
            return "Wait a moment; if it lasts, upgrade the agent of " + address
                    + ", or look for schemafence in that node's Cassandra log";
        }
        if (gap.getCause() == DataGap.Cause.RESTORE_PENDING) {
            return "Wait until managers have filled it; `schemafence status` names what delays them";
        }
        String argument = gap.getKeyspacesCount() == 1 ? " " + gap.getKeyspaces(0) : "";
        return "Run `nodetool repair --full" + argument + "`"
                + (gap.getRebuildSuffices() ? " or `nodetool rebuild`" : "") + " on " + address;
    }
}
