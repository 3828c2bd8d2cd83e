package io.schemafence.plugin.ddl;

import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.schema.DropSnapshotRequest;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.cassandra.service.snapshot.SnapshotManager;
import org.apache.cassandra.service.snapshot.TableSnapshot;

/** The snapshots that Cassandra takes of dropped tables with {@code auto_snapshot}. */
final class DropSnapshots {
    /** Of {@link TableSnapshot#getId}. The groups are the table's ID and the time of the drop in milliseconds. */
    private static final Pattern ID = Pattern.compile("\\w+:\\w+:([0-9a-f-]+):(\\d{1,18})-dropped-.*");

    private DropSnapshots() {}

    /** Deletes the snapshots that {@code request} allows, and returns the bytes of its tables' other ones. */
    static long deleteSnapshots(DropSnapshotRequest request) {
        Set<String> tableIds = request.getTableIdsList().stream()
                .map(id -> TableId.fromBytes(id).value().toString())
                .collect(Collectors.toSet());
        if (request.hasDeleteSinceMillis()) {
            SnapshotManager.instance.clearSnapshot(selectSnapshots(tableIds, request.getDeleteSinceMillis()));
        }
        return SnapshotManager.instance.getSnapshots(selectSnapshots(tableIds, 0)).stream()
                .mapToLong(TableSnapshot::computeSizeOnDiskBytes)
                .sum();
    }

    private static Predicate<TableSnapshot> selectSnapshots(Set<String> tableIds, long minMillis) {
        return snapshot -> {
            Matcher id = ID.matcher(snapshot.getId());
            return id.matches() && tableIds.contains(id.group(1)) && Long.parseLong(id.group(2)) >= minMillis;
        };
    }
}
