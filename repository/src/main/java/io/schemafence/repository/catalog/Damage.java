package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.TableId;
import java.util.List;
import java.util.stream.Stream;

/**
 * What is missing or corrupt in a committed backup.
 *
 * @param keys the objects; later backups do not reuse them
 * @param tableIds the tables known to be affected
 */
public record Damage(List<String> keys, List<TableId> tableIds) {
    public Damage {
        keys = keys.stream().distinct().sorted().toList();
        tableIds = tableIds.stream().distinct().sorted().toList();
        if (keys.isEmpty()) {
            throw new IllegalArgumentException("keys must not be empty");
        }
    }

    /** Returns the union of both damages. */
    public Damage merge(Damage other) {
        return new Damage(
                Stream.concat(keys.stream(), other.keys.stream()).toList(),
                Stream.concat(tableIds.stream(), other.tableIds.stream()).toList());
    }

    Reason toReason() {
        return new Reason(
                "objects_damaged", "Missing or corrupt objects: " + keys.size() + ", the first being " + keys.get(0));
    }
}
