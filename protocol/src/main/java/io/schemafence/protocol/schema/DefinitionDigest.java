package io.schemafence.protocol.schema;

import io.schemafence.protocol.format.TableDefinition;
import java.util.UUID;

/** Identifies one version of a table's definition in a precondition, at a fraction of its size. */
public final class DefinitionDigest {
    private DefinitionDigest() {}

    public static String computeDigest(TableDefinition table) {
        return UUID.nameUUIDFromBytes(table.toByteArray()).toString();
    }
}
