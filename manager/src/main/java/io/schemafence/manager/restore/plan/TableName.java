package io.schemafence.manager.restore.plan;

import io.schemafence.protocol.format.TableDefinition;

/** The qualified name of a table or view. */
public record TableName(String keyspace, String table) {
    public static TableName of(TableDefinition definition) {
        return new TableName(definition.getKeyspace(), definition.getName());
    }

    @Override
    public String toString() {
        return keyspace + "." + table;
    }
}
