package io.schemafence.repository.catalog;

import io.schemafence.protocol.selection.TableSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is known to be missing or corrupt in a committed backup.
 *
 * @param firstKey one of the objects; {@link ReuseState#damagedKeys} holds those of all backups once
 * @param tables the tables of which some replica's files are affected
 */
public record Damage(String firstKey, UnrestorableTables tables) {
    /** Returns damage whose tables are unknown. */
    public static Damage ofAllTables(String firstKey) {
        return new Damage(firstKey, UnrestorableTables.ofAllTables(ReasonCode.OBJECTS_DAMAGED));
    }

    /** Returns the union of this damage and {@code earlier}. */
    public Damage merge(@Nullable Damage earlier) {
        return earlier == null
                ? this
                : new Damage(Collections.min(List.of(firstKey, earlier.firstKey)), tables.merge(earlier.tables));
    }

    /** Returns whether a file of one of {@code requested} may be affected. */
    public boolean mayAffect(TableSet requested) {
        return tables.getGlobs().stream().anyMatch(glob -> TableSet.of(glob).mayOverlap(requested));
    }

    Reason toReason() {
        return new Reason(
                ReasonCode.OBJECTS_DAMAGED,
                "Objects are missing or corrupt, the first being " + firstKey + ". Affected tables: "
                        + tables.getGlobs());
    }
}
