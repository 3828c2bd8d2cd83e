package io.schemafence.manager.restore.data;

import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.TableId;
import java.util.Map;

/**
 * One table whose data a restore loads.
 *
 * @param source the definition with which the files are read; its ID and keyspace are those of the backup
 * @param targetReplication the replication that the target keyspace has or will have
 */
public record TableLoad(
        TableDefinition source,
        TableId targetId,
        String targetKeyspace,
        String targetName,
        Map<String, String> targetReplication) {
    public TableLoad {
        if (!targetReplication.containsKey("class")) {
            throw new IllegalArgumentException("targetReplication has no class: " + targetReplication);
        }
        targetReplication = Map.copyOf(targetReplication);
    }
}
