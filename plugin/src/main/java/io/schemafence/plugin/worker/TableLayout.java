package io.schemafence.plugin.worker;

import io.schemafence.plugin.memtable.EncodingDefects;
import io.schemafence.plugin.schema.TypeConverter;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DroppedColumnDefinition;
import io.schemafence.protocol.format.HeaderColumn;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.cassandra.cql3.ColumnIdentifier;
import org.apache.cassandra.db.RegularAndStaticColumns;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.marshal.AbstractType;
import org.apache.cassandra.db.marshal.BytesType;
import org.apache.cassandra.db.rows.DeserializationHelper;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.CompressionParams;
import org.apache.cassandra.schema.DroppedColumn;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.TableParams;
import org.apache.cassandra.utils.ByteBufferUtil;

/**
 * What is needed to read and write a table's files, built from its saved definition. The table need not exist on this
 * node. Files do not record the names of key columns, so these get names that no other column has; a key column may
 * have been given the name of a dropped one.
 */
final class TableLayout {
    private static final String KEY_NAME_PREFIX = "\0key";

    private final TableDefinition definition;
    private final boolean keepsRowsEncoded;
    private final TableMetadata keyMetadata;
    private final TableMetadata metadata;
    private final TableMetadata dropMetadata;
    private final RegularAndStaticColumns mergeColumns;
    private final Map<Version, PartitionDecoder> fragmentDecoders = new HashMap<>();

    TableLayout(TableDefinition definition) {
        this(definition, true);
    }

    /** Without {@code keepsRowsEncoded}, Cassandra decodes every row, which gives tests the expected result. */
    TableLayout(TableDefinition definition, boolean keepsRowsEncoded) {
        this.keepsRowsEncoded = keepsRowsEncoded;
        this.definition = definition;
        this.keyMetadata = buildKeyMetadata(definition);
        TableMetadata.Builder builder = keyMetadata.unbuild().offline();
        for (ColumnDefinition column : definition.getColumnsList()) {
            ColumnIdentifier name = new ColumnIdentifier(column.getName(), true);
            if (column.getKind() == ColumnKind.COLUMN_KIND_STATIC) {
                builder.addStaticColumn(name, convertType(definition, column));
            } else if (column.getKind() == ColumnKind.COLUMN_KIND_REGULAR) {
                builder.addRegularColumn(name, convertType(definition, column));
            }
        }
        this.metadata = builder.build();
        this.dropMetadata = buildDropMetadata();
        this.mergeColumns = EncodingDefects.getMergeColumns(metadata.regularAndStaticColumns());
    }

    boolean keepsRowsEncoded() {
        return keepsRowsEncoded;
    }

    /** Returns true also if the column was added again. */
    boolean wasDropped(ByteBuffer name) {
        return dropMetadata.droppedColumns.containsKey(name);
    }

    /** Returns the columns that each input of a merge declares. */
    RegularAndStaticColumns getMergeColumns() {
        return mergeColumns;
    }

    /** Returns the table with its live columns only. */
    TableMetadata getMetadata() {
        return metadata;
    }

    /** Returns the header of a new file, which has every live column. */
    SerializationHeader createHeader(EncodingStats stats) {
        return new SerializationHeader(true, metadata, metadata.regularAndStaticColumns(), stats);
    }

    /** Returns a decoder for the header of all fragments. A small table has up to hundreds of them, which share it. Not thread-safe. */
    PartitionDecoder getFragmentDecoder(Version version) throws IOException {
        PartitionDecoder decoder = fragmentDecoders.get(version);
        if (decoder == null) {
            decoder = new PartitionDecoder(
                    this, createHeader(EncodingStats.NO_STATS).toComponent(), version);
            fragmentDecoders.put(version, decoder);
        }
        return decoder;
    }

    /** Resolves a file's header. A dropped column gets the kind and type that the header records. */
    SerializationHeader resolveHeader(SerializationHeader.Component header) throws IOException {
        Map<ColumnIdentifier, AbstractType<?>> droppedStatic = findDroppedColumns(header.getStaticColumns());
        Map<ColumnIdentifier, AbstractType<?>> droppedRegular = findDroppedColumns(header.getRegularColumns());
        if (droppedStatic.isEmpty() && droppedRegular.isEmpty()) {
            return header.toHeader(metadata);
        }
        TableMetadata.Builder builder = metadata.unbuild().offline();
        droppedStatic.forEach(builder::addStaticColumn);
        droppedRegular.forEach(builder::addRegularColumn);
        return header.toHeader(builder.build());
    }

    /**
     * Returns the table with which the updates of a log are decoded. It has the columns of {@code header}, which describes
     * the log's cut, and discards the same cells as {@link #createHelper}.
     */
    TableMetadata createLogMetadata(List<HeaderColumn> header) throws IOException {
        TableMetadata.Builder builder = keyMetadata.unbuild().offline();
        for (HeaderColumn column : header) {
            ColumnIdentifier name = new ColumnIdentifier(column.getName(), true);
            AbstractType<?> type = TypeConverter.toAbstractType(definition.getKeyspace(), column.getType());
            boolean isStatic = column.getKind() == ColumnKind.COLUMN_KIND_STATIC;
            ColumnMetadata live = metadata.getColumn(name);
            if (live == null) {
                requireDropped(column.getName());
            } else if (live.isStatic() == isStatic
                    && live.type.isMultiCell() == type.isMultiCell()
                    && live.type.valueLengthIfFixed() == type.valueLengthIfFixed()) {
                // Both types read the same bytes, and the cells of all inputs of a merge must have one type.
                type = live.type;
            } else {
                throw new IOException("The log has the column " + column.getName() + " as " + column.getKind() + " "
                        + type.asCQL3Type() + ", but the schema has it as " + live.kind + " " + live.type.asCQL3Type());
            }
            if (isStatic) {
                builder.addStaticColumn(name, type);
            } else {
                builder.addRegularColumn(name, type);
            }
        }
        return builder.droppedColumns(dropMetadata.droppedColumns).build();
    }

    /**
     * Returns a helper that discards every cell of a dropped column and, for a column that was added again, the cells
     * written up to its drop.
     */
    DeserializationHelper createHelper(int messagingVersion) {
        return new DeserializationHelper(dropMetadata, messagingVersion, DeserializationHelper.Flag.LOCAL);
    }

    private TableMetadata buildDropMetadata() {
        TableMetadata.Builder builder = keyMetadata.unbuild().offline();
        Map<ByteBuffer, DroppedColumn> drops = new HashMap<>();
        for (DroppedColumnDefinition dropped : definition.getDroppedColumnsList()) {
            ColumnMetadata column = ColumnMetadata.regularColumn(
                    keyMetadata,
                    ByteBufferUtil.bytes(dropped.getName()),
                    BytesType.instance,
                    keyMetadata.columns().size() + drops.size());
            boolean addedAgain = metadata.getColumn(column.name.bytes) != null;
            drops.put(
                    column.name.bytes,
                    new DroppedColumn(column, addedAgain ? dropped.getDroppedAtMicros() : Long.MAX_VALUE));
        }
        return builder.droppedColumns(drops).build();
    }

    private Map<ColumnIdentifier, AbstractType<?>> findDroppedColumns(Map<ByteBuffer, AbstractType<?>> headerColumns)
            throws IOException {
        Map<ColumnIdentifier, AbstractType<?>> dropped = new HashMap<>();
        for (Map.Entry<ByteBuffer, AbstractType<?>> column : headerColumns.entrySet()) {
            if (metadata.getColumn(column.getKey()) == null) {
                String name = ByteBufferUtil.string(column.getKey());
                requireDropped(name);
                dropped.put(new ColumnIdentifier(name, true), column.getValue());
            }
        }
        return dropped;
    }

    private void requireDropped(String name) throws IOException {
        if (definition.getDroppedColumnsList().stream()
                .noneMatch(drop -> drop.getName().equals(name))) {
            throw new IOException("A saved file has the column " + name + ", which is neither live nor dropped");
        }
    }

    private static TableMetadata buildKeyMetadata(TableDefinition definition) {
        TableMetadata.Builder builder = TableMetadata.builder(
                        definition.getKeyspace(), definition.getName(), TableId.fromLong(0))
                .offline()
                .partitioner(Murmur3Partitioner.instance)
                .isCounter(definition.getFlagsList().contains("COUNTER"))
                .params(convertOptions(definition.getOptions()));
        for (int index = 0; index < definition.getColumnsCount(); index++) {
            ColumnDefinition column = definition.getColumns(index);
            ColumnIdentifier name = new ColumnIdentifier(KEY_NAME_PREFIX + index, true);
            if (column.getKind() == ColumnKind.COLUMN_KIND_PARTITION_KEY) {
                builder.addPartitionKeyColumn(name, convertType(definition, column));
            } else if (column.getKind() == ColumnKind.COLUMN_KIND_CLUSTERING) {
                builder.addClusteringColumn(name, convertType(definition, column));
            }
        }
        return builder.build();
    }

    /** Converts the options that affect the contents of an SSTable. */
    private static TableParams convertOptions(TableOptions options) {
        return TableParams.builder()
                .compression(CompressionParams.fromMap(options.getCompressionMap()))
                .bloomFilterFpChance(Double.parseDouble(options.getLiteralsOrThrow("bloom_filter_fp_chance")))
                .minIndexInterval(Integer.parseInt(options.getLiteralsOrThrow("min_index_interval")))
                .maxIndexInterval(Integer.parseInt(options.getLiteralsOrThrow("max_index_interval")))
                .build();
    }

    private static AbstractType<?> convertType(TableDefinition definition, ColumnDefinition column) {
        return TypeConverter.toAbstractType(definition.getKeyspace(), column.getType());
    }
}
