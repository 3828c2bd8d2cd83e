package io.schemafence.manager.restore.plan;

import io.schemafence.protocol.format.TableDefinition;

/** The qualified name of a table or view. */
public record TableName(String keyspace, String table) {
    public static TableName of(TableDefinition definition) {
        return new TableName(definition.getKeyspace(), definition.getName());
    }

    /** The inverse of {@link #toString}. Cassandra allows no dot in either name. */
    public static TableName parse(String qualifiedName) {
        int dotIndex = qualifiedName.indexOf('.');
        return new TableName(qualifiedName.substring(0, dotIndex), qualifiedName.substring(dotIndex + 1));
    }

    @Override
    public String toString() {
        return keyspace + "." + table;
    }
}
