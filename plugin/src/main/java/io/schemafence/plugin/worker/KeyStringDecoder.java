package io.schemafence.plugin.worker;

import com.google.common.collect.Iterables;
import io.schemafence.protocol.format.KeyStrings;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.plugin.DecodeKeyStringsRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.cassandra.db.marshal.CompositeType;
import org.apache.cassandra.db.marshal.StringType;
import org.apache.cassandra.db.rows.RowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.FBUtilities;

/** Finds the {@link KeyStrings} in saved files of a view. */
final class KeyStringDecoder {
    private final TableDefinition view;
    private final TableMetadata metadata;
    private final Set<KeyStrings.Entry> entries = new LinkedHashSet<>();

    private KeyStringDecoder(TableDefinition view, TableMetadata metadata) {
        this.view = view;
        this.metadata = metadata;
    }

    static KeyStrings decodeKeyStrings(DecodeKeyStringsRequest request) throws IOException {
        TableLayout layout = new TableLayout(request.getView());
        KeyStringDecoder decoder = new KeyStringDecoder(request.getView(), layout.getMetadata());
        try (InputFiles files = new InputFiles("")) {
            new PartitionMerge(MergeSource.openInputs(files, request.getInputsList(), layout))
                    .mergePartitions(partition ->
                            decoder.addRows(UnfilteredRowIterators.filter(partition, FBUtilities.nowInSeconds())));
        }
        return KeyStrings.newBuilder().addAllEntries(decoder.entries).build();
    }

    private void addRows(RowIterator rows) {
        ByteBuffer key = rows.partitionKey().getKey();
        List<ByteBuffer> partitionValues = metadata.partitionKeyColumns().size() == 1
                ? List.of(key)
                : List.of(((CompositeType) metadata.partitionKeyType).split(key));
        rows.forEachRemaining(row -> addKey(
                Iterables.concat(partitionValues, Arrays.asList(row.clustering().getBufferArray()))));
    }

    /** The layout renames key columns, so their names come from the definition, which lists them first. */
    private void addKey(Iterable<ByteBuffer> values) {
        var columns = metadata.primaryKeyColumns().iterator();
        var definitions = view.getColumnsList().iterator();
        for (ByteBuffer value : values) {
            ColumnMetadata column = columns.next();
            String name = definitions.next().getName();
            if (value != null && column.type.unwrap() instanceof StringType type) {
                String text = type.compose(value);
                if (view.getView().getWhereClause().contains("'" + text + "'")) {
                    entries.add(KeyStrings.Entry.newBuilder()
                            .setColumn(name)
                            .setValue(text)
                            .build());
                }
            }
        }
    }
}
