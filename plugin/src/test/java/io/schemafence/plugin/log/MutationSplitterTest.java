package io.schemafence.plugin.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.schemafence.plugin.worker.WorkerMain;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.log.LogRecords.LogRecord;
import io.schemafence.protocol.log.RecordFrames;
import io.schemafence.protocol.plugin.ReusableBuffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.cassandra.cql3.ColumnIdentifier;
import org.apache.cassandra.db.marshal.BytesType;
import org.apache.cassandra.db.marshal.Int32Type;
import org.apache.cassandra.db.marshal.LongType;
import org.apache.cassandra.db.marshal.MapType;
import org.apache.cassandra.db.marshal.SetType;
import org.apache.cassandra.db.marshal.UTF8Type;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIteratorSerializer;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.io.util.DataOutputBuffer;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Cassandra's own serializers write the updates, and the expected records. */
class MutationSplitterTest {
    private static final int VERSION = MutationSplitter.MESSAGING_VERSION;

    private final Random random = new Random(22);
    private final Map<TableId, TableMetadata> definitions = new HashMap<>();
    private final MutationSplitter splitter =
            new MutationSplitter((id, epoch) -> definitions.get(id), table -> !table.name.equals("table0"));
    private final RecordBatch batch =
            new RecordBatch(new ReusableBuffer(), Long.MAX_VALUE, (tableId, position) -> false);

    @BeforeAll
    static void initializeCassandra() {
        WorkerMain.initializeCassandra();
    }

    @Test
    void returnsExactlyTheSelectedUpdatesOfTablesThatWereAlteredSince() throws IOException {
        List<TableMetadata> tables = new ArrayList<>(IntStream.range(0, 4)
                .mapToObj(MutationSplitterTest::createTable)
                .toList());
        tables.forEach(table -> definitions.put(table.id, alterTable(table)));
        Map<TableId, List<LogRecord>> expected = new HashMap<>();
        for (int position = 1; position <= 2_000; position++) {
            Collections.shuffle(tables, random);
            List<PartitionUpdate> updates = new ArrayList<>();
            for (TableMetadata table : tables.subList(0, 1 + random.nextInt(tables.size()))) {
                PartitionUpdate update = generateUpdate(table, position);
                updates.add(update);
                if (!table.name.equals("table0")) {
                    expected.computeIfAbsent(table.id, id -> new ArrayList<>())
                            .add(new LogRecord(new LogPosition(position), serializeUpdate(update)));
                }
            }
            splitter.splitMutation(position, serializeMutation(updates), batch);
        }

        assertThat(readRecords()).hasSize(3).isEqualTo(expected);
    }

    @Test
    void omitsUnknownTableUnlessAnotherUpdateFollowsIt() throws IOException {
        PartitionUpdate known = generateUpdate(createTable(1), 1);
        PartitionUpdate unknown = generateUpdate(createTable(2), 1);
        definitions.put(known.metadata().id, known.metadata());

        splitter.splitMutation(1, serializeMutation(List.of(known, unknown)), batch);

        assertThat(readRecords()).containsOnlyKeys(known.metadata().id);
        assertThatThrownBy(() -> splitter.splitMutation(2, serializeMutation(List.of(unknown, known)), batch))
                .hasMessageContaining("unknown table " + unknown.metadata().id);
    }

    @Test
    void rejectsUpdateThatDoesNotStartWithTheMutationsKey() {
        List<PartitionUpdate> updates = List.of(generateUpdate(createTable(1), 1), generateUpdate(createTable(2), 2));
        updates.forEach(update -> definitions.put(update.metadata().id, update.metadata()));

        assertThatThrownBy(() -> splitter.splitMutation(1, serializeMutation(updates), batch))
                .hasMessageContaining("different partition keys");
    }

    /** From 64 columns, a row's subset of them has another encoding. */
    private static TableMetadata createTable(int index) {
        TableMetadata.Builder table = createKeyColumns(TableId.fromLong(index), "table" + index, "clustering")
                .addStaticColumn("static_number", Int32Type.instance)
                .addStaticColumn("static_set", SetType.getInstance(Int32Type.instance, true))
                .addRegularColumn("blob", BytesType.instance)
                .addRegularColumn("map", MapType.getInstance(UTF8Type.instance, Int32Type.instance, true))
                .addRegularColumn("frozen_set", SetType.getInstance(Int32Type.instance, false));
        IntStream.range(0, 30 * index).forEach(column -> table.addRegularColumn("number" + column, Int32Type.instance));
        return table.build();
    }

    private static TableMetadata.Builder createKeyColumns(TableId id, String name, String clusteringName) {
        return TableMetadata.builder("shop", name, id)
                .offline()
                .partitioner(Murmur3Partitioner.instance)
                .addPartitionKeyColumn("key", Int32Type.instance)
                .addClusteringColumn(new ColumnIdentifier(clusteringName, true), LongType.instance)
                .addClusteringColumn("label", UTF8Type.instance);
    }

    /** Drops columns, and gives a clustering column the name of one of them. */
    private TableMetadata alterTable(TableMetadata table) {
        TableMetadata.Builder altered = createKeyColumns(table.id, table.name, "blob");
        for (ColumnMetadata column : table.regularAndStaticColumns()) {
            if (column.name.toString().equals("blob") || random.nextBoolean()) {
                altered.recordColumnDrop(column, 1);
            } else if (column.isStatic()) {
                altered.addStaticColumn(column.name, column.type);
            } else {
                altered.addRegularColumn(column.name, column.type);
            }
        }
        return altered.addRegularColumn("added", LongType.instance).build();
    }

    private PartitionUpdate generateUpdate(TableMetadata table, int key) {
        PartitionUpdate.SimpleBuilder update =
                PartitionUpdate.simpleBuilder(table, key).timestamp(1_000).nowInSec(1_800_000_000);
        if (random.nextInt(5) == 0) {
            update.delete();
        }
        if (random.nextInt(3) == 0) {
            fillRow(update.row().noPrimaryKeyLivenessInfo(), table.staticColumns());
        }
        if (random.nextInt(3) == 0) {
            update.addRangeTombstone().start(10L).end(20L, "end");
        }
        for (long clustering = random.nextInt(4); clustering > 0; clustering--) {
            Row.SimpleBuilder row = update.row(clustering, "x".repeat(random.nextInt(3)));
            if (random.nextInt(5) == 0) {
                row.delete();
            } else {
                fillRow(row, table.regularColumns());
            }
        }
        // Range tombstones that overlap with different timestamps produce a boundary marker.
        PartitionUpdate.SimpleBuilder later =
                PartitionUpdate.simpleBuilder(table, key).timestamp(1_001).nowInSec(1_800_000_000);
        later.addRangeTombstone().start(15L).end();
        return random.nextBoolean() ? update.build() : PartitionUpdate.merge(List.of(update.build(), later.build()));
    }

    private void fillRow(Row.SimpleBuilder row, Iterable<ColumnMetadata> columns) {
        double density = random.nextDouble(1.3);
        for (ColumnMetadata column : columns) {
            row.timestamp(2_000 + random.nextInt(2)).ttl(600 * random.nextInt(3));
            if (random.nextDouble() > density) {
                continue;
            }
            if (random.nextInt(8) == 0) {
                row.delete(column.name.toString());
            } else {
                row.add(column.name.toString(), generateValue(column));
            }
        }
    }

    private Object generateValue(ColumnMetadata column) {
        if (column.type instanceof BytesType) {
            byte[] bytes = new byte[random.nextInt(random.nextInt(100) == 0 ? 3 * EntryReader.WINDOW_BYTES : 300)];
            random.nextBytes(bytes);
            return ByteBuffer.wrap(bytes);
        }
        if (column.type instanceof MapType) {
            return Map.of("a", random.nextInt(), "bc", random.nextInt());
        }
        return column.type instanceof SetType ? Set.of(-1, random.nextInt(100)) : random.nextInt();
    }

    private static ByteString serializeUpdate(PartitionUpdate update) throws IOException {
        DataOutputBuffer output = new DataOutputBuffer();
        UnfilteredRowIteratorSerializer.serializer.serialize(
                update.unfilteredIterator(), null, output, VERSION, update.rowCount());
        return ByteString.copyFrom(output.toByteArray());
    }

    private static ByteBuffer serializeMutation(List<PartitionUpdate> updates) throws IOException {
        DataOutputBuffer output = new DataOutputBuffer();
        output.write(0);
        output.writeUnsignedVInt32(updates.size());
        for (PartitionUpdate update : updates) {
            PartitionUpdate.serializer.serialize(update, output, VERSION);
        }
        return ByteBuffer.wrap(output.toByteArray());
    }

    private Map<TableId, List<LogRecord>> readRecords() {
        Map<TableId, List<LogRecord>> records = new HashMap<>();
        RecordFrames frames = new RecordFrames(batch.getFrames());
        while (frames.advanceFrame()) {
            records.computeIfAbsent(TableId.fromUUID(frames.getTableId().value()), key -> new ArrayList<>())
                    .add(frames.readRecord());
        }
        return records;
    }
}
