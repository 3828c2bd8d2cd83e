package io.schemafence.repository.schema;

import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.DroppedColumnDefinition;
import io.schemafence.protocol.format.HeaderColumn;
import io.schemafence.protocol.format.SerializationHeader;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.repository.cql.CqlTypes;
import io.schemafence.repository.cql.TypeCompatibility;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Decides whether a table definition describes the serialization header with which a file was written. */
public final class HeaderCheck {
    private HeaderCheck() {}

    /**
     * Returns one sentence for each way in which {@code table} fails to describe {@code header}. If there is none, the
     * keys have the header's types, and each of its columns is live or recorded as dropped, with the same kind and a
     * compatible type.
     */
    public static List<String> findMismatches(SerializationHeader header, TableDefinition table) {
        List<String> mismatches = new ArrayList<>();
        findKeyMismatch(header.getPartitionKeyTypesList(), table, ColumnKind.COLUMN_KIND_PARTITION_KEY)
                .ifPresent(mismatches::add);
        findKeyMismatch(header.getClusteringTypesList(), table, ColumnKind.COLUMN_KIND_CLUSTERING)
                .ifPresent(mismatches::add);
        for (HeaderColumn column : header.getColumnsList()) {
            findColumnMismatch(column, table).ifPresent(mismatches::add);
        }
        return mismatches;
    }

    private static Optional<String> findKeyMismatch(
            List<DataType> writtenTypes, TableDefinition table, ColumnKind kind) {
        List<DataType> columnTypes = table.getColumnsList().stream()
                .filter(column -> column.getKind() == kind)
                .map(ColumnDefinition::getType)
                .toList();
        // A header cannot tell one column of CompositeType from several columns.
        boolean isComposite = columnTypes.size() == 1
                && columnTypes.get(0).getKind() == DataType.Kind.CUSTOM
                && columnTypes.get(0).getParametersCount() > 0;
        List<DataType> definedTypes = isComposite ? columnTypes.get(0).getParametersList() : columnTypes;
        boolean described = definedTypes.size() == writtenTypes.size()
                && IntStream.range(0, writtenTypes.size())
                        .allMatch(index ->
                                TypeCompatibility.describesKey(definedTypes.get(index), writtenTypes.get(index)));
        return described
                ? Optional.empty()
                : Optional.of("the file's " + renderKind(kind) + " types are " + renderTypes(writtenTypes)
                        + ", but the schema's are " + renderTypes(definedTypes));
    }

    private static Optional<String> findColumnMismatch(HeaderColumn written, TableDefinition table) {
        List<String> definitions = new ArrayList<>();
        for (ColumnDefinition live : table.getColumnsList()) {
            if (live.getName().equals(written.getName())) {
                if (live.getKind() == written.getKind()
                        && TypeCompatibility.describesLiveCells(live.getType(), written.getType())) {
                    return Optional.empty();
                }
                definitions.add(renderColumn(live.getKind(), live.getType()));
            }
        }
        for (DroppedColumnDefinition dropped : table.getDroppedColumnsList()) {
            if (dropped.getName().equals(written.getName())) {
                if (dropped.getKind() == written.getKind()
                        && TypeCompatibility.describesDroppedCells(dropped.getType(), written.getType())) {
                    return Optional.empty();
                }
                definitions.add("dropped " + renderColumn(dropped.getKind(), dropped.getType()));
            }
        }
        return Optional.of("the file holds column " + written.getName() + " as "
                + renderColumn(written.getKind(), written.getType()) + ", but the schema "
                + (definitions.isEmpty()
                        ? "has no live or dropped column of that name"
                        : "has it as " + String.join(" and as ", definitions)));
    }

    private static String renderColumn(ColumnKind kind, DataType type) {
        return renderKind(kind) + " " + CqlTypes.render(type);
    }

    private static String renderKind(ColumnKind kind) {
        return kind.name().replace("COLUMN_KIND_", "").replace('_', ' ').toLowerCase(Locale.ROOT);
    }

    private static String renderTypes(List<DataType> types) {
        return types.stream()
                .map(type -> CqlTypes.render(type) + (type.getReversed() ? " DESC" : ""))
                .collect(Collectors.joining(", ", "(", ")"));
    }
}
