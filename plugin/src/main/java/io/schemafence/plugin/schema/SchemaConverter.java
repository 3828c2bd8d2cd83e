package io.schemafence.plugin.schema;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.DroppedColumnDefinition;
import io.schemafence.protocol.format.IndexDefinition;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.StandaloneTable;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableOptions;
import io.schemafence.protocol.format.ViewDefinition;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.schema.FillMark;
import io.schemafence.protocol.selection.TableDependencies;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.cassandra.db.marshal.CompositeType;
import org.apache.cassandra.schema.IndexMetadata;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.ViewMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/**
 * Converts Cassandra's schema to the stored form. Cassandra's metadata objects are immutable and shared between epochs,
 * so results are cached by object identity and a conversion costs only what changed. Thread-safe.
 */
public final class SchemaConverter {
    private final Map<TableMetadata, TableDefinition> tables =
            new MapMaker().weakKeys().makeMap();
    private final Map<KeyspaceMetadata, ConvertedKeyspace> keyspaces =
            new MapMaker().weakKeys().makeMap();
    private final Map<ViewMetadata, ConvertedView> views =
            new MapMaker().weakKeys().makeMap();
    private final FilterHistoryReader histories = new FilterHistoryReader();
    private final Interner<TableOptions> options = Interners.newWeakInterner();

    private record ConvertedKeyspace(KeyspaceDefinition definition, List<TableDefinition> tables) {}

    private record ConvertedView(ViewDefinition definition, FilterHistory history, boolean dependsOnHistory) {}

    public ClusterSchema convertSchema(ClusterMetadata metadata) {
        return convertSchema(metadata, keyspace -> true);
    }

    public ClusterSchema convertSchema(ClusterMetadata metadata, Predicate<String> keyspaceFilter) {
        ClusterSchema.Builder schema = ClusterSchema.newBuilder()
                .setEpoch(metadata.epoch.getEpoch())
                .setPartitioner(metadata.partitioner.getClass().getName());
        metadata.schema.getKeyspaces().stream()
                .filter(keyspace -> keyspaceFilter.test(keyspace.name))
                .sorted(Comparator.comparing(keyspace -> keyspace.name))
                .forEach(keyspace -> {
                    ConvertedKeyspace converted = keyspaces.computeIfAbsent(keyspace, this::convertKeyspace);
                    schema.addKeyspaces(converted.definition());
                    converted
                            .tables()
                            .forEach(table -> schema.addTables(
                                    table.hasView()
                                            ? applyHistory(keyspace, table, metadata.epoch.getEpoch())
                                            : table));
                });
        return schema.build();
    }

    /** A replaced function changes the meaning of a filter, but not the view's metadata object. */
    private TableDefinition applyHistory(KeyspaceMetadata keyspace, TableDefinition table, long epoch) {
        ViewMetadata view = keyspace.views.get(table.getName()).orElseThrow();
        ConvertedView converted = getConvertedView(keyspace, view);
        if (converted.dependsOnHistory()) {
            FilterHistory history = histories.readHistory(view, epoch);
            // A function can be replaced during the conversion.
            while (!history.equals(converted.history())) {
                converted = convertView(keyspace, view, history);
                history = histories.readHistory(view, epoch);
            }
            views.put(view, converted);
        }
        return table.toBuilder().setView(converted.definition()).build();
    }

    private ConvertedView getConvertedView(KeyspaceMetadata keyspace, ViewMetadata view) {
        return views.computeIfAbsent(view, key -> convertView(keyspace, key, FilterHistory.UNCHANGED));
    }

    /** Converts a table. A view's {@code view} field stays unset, because only its keyspace holds that. */
    public TableDefinition convertTable(TableMetadata table) {
        return tables.computeIfAbsent(table, this::buildTable);
    }

    TableDefinition convertTable(KeyspaceMetadata keyspace, TableMetadata table) {
        TableDefinition definition = convertTable(table);
        return keyspace.views
                .get(table.name)
                .map(view -> definition.toBuilder()
                        .setView(getConvertedView(keyspace, view).definition())
                        .build())
                .orElse(definition);
    }

    public StandaloneTable convertStandaloneTable(KeyspaceMetadata keyspace, TableMetadata table) {
        TableDefinition definition = convertTable(keyspace, table);
        return StandaloneTable.newBuilder()
                .setKeyspace(
                        TableDependencies.retainUsed(KeyspaceConverter.convertKeyspace(keyspace), List.of(definition)))
                .setTable(definition)
                .build();
    }

    public static ByteString convertId(org.apache.cassandra.schema.TableId id) {
        return new TableId(id.asUUID()).toBytes();
    }

    /** Returns the restore that has marked {@code table}. */
    public static Optional<String> findFillingRestoreId(TableMetadata table) {
        return FillMark.findRestoreId(table.params.comment, table.params.compaction.options())
                .or(() -> FillMark.findRestoreIdInColumn(
                        table.partitionKeyColumns().get(0).comment));
    }

    /** Returns whether the keyspaces and their tables have the same stored form. */
    public boolean isEquivalent(KeyspaceMetadata first, KeyspaceMetadata second) {
        return convertKeyspace(first).equals(convertKeyspace(second));
    }

    private ConvertedKeyspace convertKeyspace(KeyspaceMetadata keyspace) {
        return new ConvertedKeyspace(
                KeyspaceConverter.convertKeyspace(keyspace),
                Streams.stream(keyspace.tablesAndViews())
                        .sorted(Comparator.comparing(table -> table.name))
                        .map(table -> convertTable(keyspace, table))
                        .toList());
    }

    private TableDefinition buildTable(TableMetadata table) {
        TableDefinition.Builder result = TableDefinition.newBuilder()
                .setId(convertId(table.id))
                .setKeyspace(table.keyspace)
                .setName(table.name)
                .setOptions(options.intern(OptionConverter.convertTableOptions(table)));
        ColumnConverter.sortColumns(table.columns())
                .forEach(column -> result.addColumns(ColumnConverter.convertColumn(column)));
        if (table.partitionKeyColumns().size() == 1 && table.partitionKeyType instanceof CompositeType composite) {
            result.getColumnsBuilder(0).getTypeBuilder().addAllParameters(TypeConverter.toDataTypes(composite.types));
        }
        table.droppedColumns.values().stream()
                .map(ColumnConverter::convertDroppedColumn)
                .sorted(Comparator.comparing(DroppedColumnDefinition::getName))
                .forEach(result::addDroppedColumns);
        table.indexes.stream()
                .sorted(Comparator.comparing(index -> index.name))
                .forEach(index -> result.addIndexes(convertIndex(index)));
        Streams.stream(table.triggers)
                .sorted(Comparator.comparing(trigger -> trigger.name))
                .forEach(trigger -> result.putTriggers(trigger.name, trigger.classOption));
        table.flags.stream().map(Enum::name).sorted().forEach(result::addFlags);
        ColumnConverter.convertAnnotations(table.params.comment, table.params.securityLabel)
                .ifPresent(result::setAnnotations);
        return FillMark.decode(result.build());
    }

    private static IndexDefinition convertIndex(IndexMetadata index) {
        return IndexDefinition.newBuilder()
                .setName(index.name)
                .setKind(index.kind.name())
                .putAllOptions(new TreeMap<>(index.options))
                .build();
    }

    private static ConvertedView convertView(KeyspaceMetadata keyspace, ViewMetadata view, FilterHistory history) {
        FilterConverter filter = new FilterConverter(keyspace, view, history);
        ViewDefinition definition = ViewDefinition.newBuilder()
                .setBaseTableId(convertId(view.baseTableId))
                .setBaseTableName(view.baseTableName)
                .setIncludeAllColumns(view.includeAllColumns)
                .setWhereClause(filter.getFilter())
                .setWhereClauseEscaped(true)
                .setFilterAmbiguity(filter.findAmbiguity().orElse(""))
                .build();
        return new ConvertedView(definition, history, filter.dependsOnHistory());
    }
}
