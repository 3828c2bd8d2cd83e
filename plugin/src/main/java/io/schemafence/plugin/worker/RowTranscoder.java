package io.schemafence.plugin.worker;

import java.io.IOException;
import java.lang.reflect.Field;
import org.apache.cassandra.db.rows.SerializationHelper;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredSerializer;
import org.apache.cassandra.io.sstable.format.SSTableWriter;
import org.apache.cassandra.io.sstable.format.SortedTablePartitionWriter;
import org.apache.cassandra.io.sstable.format.SortedTableWriter;
import org.apache.cassandra.io.util.DataOutputPlus;
import org.apache.cassandra.utils.FBUtilities;

/** Cassandra's serializer, except that it does not decode an {@link EncodedRow}. */
final class RowTranscoder extends UnfilteredSerializer {
    static final RowTranscoder INSTANCE = new RowTranscoder();

    private static final Field SERIALIZER_FIELD =
            FBUtilities.getProtectedField(SortedTablePartitionWriter.class, "unfilteredSerializer");

    private RowTranscoder() {}

    /** Makes {@code writer} use the transcoder. It still builds the indexes and the statistics. */
    static void installIn(SSTableWriter writer) {
        try {
            SERIALIZER_FIELD.set(((SortedTableWriter<?, ?>) writer).partitionWriter, INSTANCE);
        } catch (IllegalAccessException e) {
            throw new LinkageError("The field unfilteredSerializer of a partition writer cannot be set", e);
        }
    }

    @Override
    public void serialize(
            Unfiltered unfiltered, SerializationHelper helper, DataOutputPlus output, long previousSize, int version)
            throws IOException {
        if (unfiltered instanceof EncodedRow row && row.fitsHeader(helper.header)) {
            row.writeRow(helper.header, output, previousSize, version);
        } else {
            super.serialize(unfiltered, helper, output, previousSize, version);
        }
    }
}
