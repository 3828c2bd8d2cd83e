package io.schemafence.plugin.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.plugin.base.BaseRules;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.log.LogRecords.LogRecord;
import io.schemafence.protocol.plugin.BuildResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.cassandra.config.CassandraRelevantProperties;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.partitions.ImmutableBTreePartition;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.RowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.io.util.DataOutputBuffer;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.KeyspaceParams;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.Types;
import org.apache.cassandra.utils.FBUtilities;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Names and timestamps that Cassandra accepts, but that its own merge or serializers mishandle. */
class EncodingDefectsTest {
    private static final String NON_ASCII_NAME = "étiquettes";

    static {
        CassandraRelevantProperties.FORCE_LOAD_LOCAL_KEYSPACES.setBoolean(true);
        WorkerMain.initializeCassandra();
    }

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergesTheOnlyCollectionIfItsNameIsNotAscii(boolean isStatic) throws IOException {
        TableMetadata table = parseTable(
                "(k int, c int, \"étiquettes\" set<int>" + (isStatic ? " STATIC" : "") + ", PRIMARY KEY (k, c))");
        List<PartitionUpdate> updates = new ArrayList<>();
        for (int element = 1; element <= 2; element++) {
            PartitionUpdate.SimpleBuilder update =
                    PartitionUpdate.simpleBuilder(table, 1).timestamp(element);
            (isStatic ? update.row() : update.row(1)).appendAll(NON_ASCII_NAME, Set.of(element));
            updates.add(update.build());
        }

        ImmutableBTreePartition partition = restorePartition(table, updates);

        assertThat((isStatic ? partition.staticRow() : partition.lastRow()).cells())
                .hasSize(2);
    }

    @Test
    void tableWithNonAsciiCollectionNameHasNoBase() {
        KeyspaceMetadata keyspace = KeyspaceMetadata.create("log", KeyspaceParams.simple(1));
        assertThat(BaseRules.findIneligibility(
                        keyspace, parseTable("(k int PRIMARY KEY, \"étiquettes\" set<int>, votes list<int>)")))
                .hasValueSatisfying(cause -> assertThat(cause.name()).isEqualTo("FALLBACK_CAUSE_COLUMN_NAME"));
        assertThat(BaseRules.findIneligibility(
                        keyspace, parseTable("(k int PRIMARY KEY, \"é\" int, \"clés\" set<int>)")))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"-5, true", "-5, false", "-9223372036854775000, true"})
    void negativePartitionDeletionDeletesExactlyTheOlderCells(long timestamp, boolean hasClustering)
            throws IOException {
        TableMetadata table = parseTable(
                hasClustering
                        ? "(k int, c int, s int STATIC, older int, newer int, PRIMARY KEY (k, c))"
                        : "(k int PRIMARY KEY, s int, older int, newer int)");
        Object[] clustering = hasClustering ? new Object[] {1} : new Object[0];
        PartitionUpdate.SimpleBuilder older =
                PartitionUpdate.simpleBuilder(table, 1).timestamp(timestamp);
        older.row().noPrimaryKeyLivenessInfo().add("s", 1);
        older.row(clustering).add("older", 1);
        PartitionUpdate.SimpleBuilder newer =
                PartitionUpdate.simpleBuilder(table, 1).timestamp(timestamp + 1);
        newer.row(clustering).add("newer", 1);
        PartitionUpdate deletion = PartitionUpdate.simpleBuilder(table, 1)
                .timestamp(timestamp)
                .delete()
                .build();

        ImmutableBTreePartition restored = restorePartition(table, List.of(newer.build(), deletion));

        // The older cells stand for another SSTable of the restored table.
        List<String> liveColumns = new ArrayList<>();
        try (RowIterator rows = UnfilteredRowIterators.filter(
                UnfilteredRowIterators.merge(
                        List.of(restored.unfilteredIterator(), older.build().unfilteredIterator())),
                FBUtilities.nowInSeconds())) {
            rows.staticRow().columns().forEach(column -> liveColumns.add(column.name.toString()));
            rows.forEachRemaining(row -> row.columns().forEach(column -> liveColumns.add(column.name.toString())));
        }
        assertThat(liveColumns).containsExactly("newer");
    }

    @Test
    void storedNegativePartitionDeletionIsDecoded() throws IOException {
        PartitionDecoder decoder = createDecoder();
        for (DeletionTime deletion : List.of(
                DeletionTime.LIVE, DeletionTime.build(Long.MAX_VALUE, 3_000_000_000L), DeletionTime.build(-5, 7))) {
            assertThat(decoder.hasNegativeDeletion()).isFalse();
            assertThat(encodeAndDecode(decoder, deletion)).isEqualTo(deletion);
        }
        assertThat(decoder.hasNegativeDeletion()).isTrue();
    }

    @Test
    @ExpectedFailure("deletion that starts with the flag byte")
    void storedPartitionDeletionNearTheLowestTimestampIsDecoded() throws IOException {
        DeletionTime deletion = DeletionTime.build(Long.MIN_VALUE + 5, 7);

        assertThat(encodeAndDecode(createDecoder(), deletion))
                .as("deletion that starts with the flag byte")
                .isEqualTo(deletion);
    }

    private PartitionDecoder createDecoder() throws IOException {
        TableLayout layout = new TableLayout(new SchemaConverter().convertTable(parseTable("(k int PRIMARY KEY)")));
        return new PartitionDecoder(
                layout,
                layout.createHeader(EncodingStats.NO_STATS).toComponent(),
                BigFormat.getInstance().getLatestVersion());
    }

    private static DeletionTime encodeAndDecode(PartitionDecoder decoder, DeletionTime deletion) throws IOException {
        try (DataOutputBuffer output = new DataOutputBuffer()) {
            DeletionTime.getSerializer(BigFormat.getInstance().getLatestVersion())
                    .serialize(deletion, output);
            return decoder.readDeletion(new DataInputBuffer(output.toByteArray()));
        }
    }

    private ImmutableBTreePartition restorePartition(TableMetadata table, List<PartitionUpdate> updates)
            throws IOException {
        List<LogRecord> records = updates.stream()
                .map(update -> LogFixture.createRecord(1, update))
                .toList();
        BuildResult result = SstableBuilder.buildSstables(LogFixture.createRequest(directory, table)
                .addInputs(LogFixture.writeLog(directory, table, List.of(records)))
                .build());
        List<ImmutableBTreePartition> partitions = new ArrayList<>();
        LogFixture.scanPartitions(
                result, table, partition -> partitions.add(ImmutableBTreePartition.create(partition)));
        return Iterables.getOnlyElement(partitions);
    }

    private static TableMetadata parseTable(String columns) {
        return LogFixture.parseTable(columns, Types.none());
    }
}
