package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.StoredType.TEXT;
import static io.schemafence.repository.catalog.StoredType.listOf;

import com.google.common.collect.Iterables;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** The stored form of cluster identities and of the events about ownership. */
final class OwnershipFormat {
    private static final StoredType<Long> RUN_ID =
            TEXT.convert(runId -> HexFormat.of().toHexDigits(runId), HexFormat::fromHexDigitsToLong);

    private static final StoredType<NodeIdentity.Mark> DISK_MARK = StoredType.ofObject(
            (mark, fields) ->
                    fields.put("run_id", RUN_ID, mark.runId()).put("counter", StoredType.LONG, mark.counter()),
            fields -> new NodeIdentity.Mark(fields.get("run_id", RUN_ID), fields.get("counter", StoredType.LONG)));

    private static final StoredType<NodeIdentity> NODE = StoredType.ofObject(
            (node, fields) -> fields.put("fingerprint", TEXT, node.fingerprint())
                    .put("address", TEXT, node.address())
                    .put("machine_id", TEXT, node.machineId())
                    .put("disk_mark", DISK_MARK, node.diskMark())
                    .put("ended_run_id", RUN_ID, node.endedRunId()),
            fields -> new NodeIdentity(
                    fields.get("fingerprint", TEXT),
                    fields.getOrNull("address", TEXT),
                    fields.getOrNull("machine_id", TEXT),
                    fields.getOrNull("disk_mark", DISK_MARK),
                    fields.getOrNull("ended_run_id", RUN_ID)));

    static final StoredType<ClusterIdentity> CLUSTER = StoredType.ofObject(
            (cluster, fields) -> fields.put("name", TEXT, cluster.name()).put("nodes", listOf(NODE), cluster.nodes()),
            OwnershipFormat::readCluster);

    static final List<EventType<?>> EVENT_TYPES = List.of(
            new EventType<>(
                    "repository_adopted",
                    OwnershipEvents.RepositoryAdopted.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("cluster", CLUSTER, event.cluster())
                                    .put(
                                            "unrestored_backup_id",
                                            CommonFormat.BACKUP_ID,
                                            Iterables.getLast(event.unrestoredBackupIds(), null))
                                    .put(
                                            "unrestored_backup_ids",
                                            listOf(CommonFormat.BACKUP_ID),
                                            event.unrestoredBackupIds().size() > 1 ? event.unrestoredBackupIds() : null)
                                    .put("point_id", CommonFormat.BACKUP_ID, event.pointId()),
                            fields -> new OwnershipEvents.RepositoryAdopted(
                                    fields.get("cluster", CLUSTER),
                                    fields.getOrDefault(
                                            "unrestored_backup_ids",
                                            listOf(CommonFormat.BACKUP_ID),
                                            Stream.ofNullable(fields.getOrNull(
                                                            "unrestored_backup_id", CommonFormat.BACKUP_ID))
                                                    .toList()),
                                    fields.getOrNull("point_id", CommonFormat.BACKUP_ID))),
                    OwnershipRules::validateAdoption,
                    OwnershipRules::applyAdoption),
            new EventType<>(
                    "owner_nodes_changed",
                    OwnershipEvents.OwnerNodesChanged.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("cluster", CLUSTER, event.cluster()),
                            fields -> new OwnershipEvents.OwnerNodesChanged(fields.get("cluster", CLUSTER))),
                    (state, event) -> OwnershipRules.validateClaim(state, event.cluster()),
                    OwnershipRules::applyNodeChange),
            new EventType<>(
                    "clone_detected",
                    OwnershipEvents.CloneDetected.class,
                    StoredType.ofObject((event, fields) -> {}, fields -> new OwnershipEvents.CloneDetected()),
                    (state, event) -> {},
                    OwnershipRules::applyCloneDetection));

    private OwnershipFormat() {}

    /** Format 1 has {@code node_fingerprints} in place of {@code nodes}. */
    private static ClusterIdentity readCluster(StoredFields fields) {
        String name = fields.get("name", TEXT);
        List<NodeIdentity> nodes = fields.getOrNull("nodes", listOf(NODE));
        return nodes == null
                ? ClusterIdentity.ofFingerprints(name, fields.get("node_fingerprints", listOf(TEXT)))
                : new ClusterIdentity(name, nodes);
    }
}
