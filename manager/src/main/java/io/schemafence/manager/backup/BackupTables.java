package io.schemafence.manager.backup;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.SchemaLayers;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.selection.TableSelection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The tables of a backup: the selected ones of its schema, and by ID those that were dropped after a snapshot. */
record BackupTables(CapturedMetadata metadata, TableSelection selection, Map<ByteString, TableDefinition> dropped) {
    Optional<TableDefinition> findTable(ByteString id) {
        return Optional.ofNullable(dropped.get(id)).or(() -> metadata.findTable(id, selection));
    }

    Stream<TableDefinition> streamFillingTables() {
        return Stream.concat(
                metadata.listFillingTables(selection).stream(),
                dropped.values().stream()
                        .filter(table -> !table.getFillingRestoreId().isEmpty()));
    }

    /** Visits all tables. */
    List<ByteString> listIds() {
        return Stream.concat(
                        metadata.streamTables(selection).sorted(SchemaLayers.TABLE_ORDER), dropped.values().stream())
                .map(TableDefinition::getId)
                .toList();
    }
}
