package io.schemafence.testkit.dataset;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import java.util.regex.Pattern;

/** The first writes of a stream, and the first of the {@link SchemaChanges} that accompanied them. */
public record StreamPrefix(RowStream stream, RequestCounts writes, RequestCounts schemaChanges) {
    /** Describes {@code rowCount} acknowledged writes. */
    public StreamPrefix(RowStream stream, long rowCount) {
        this(stream, new RequestCounts(rowCount, rowCount), new RequestCounts(0, 0));
    }

    /** Parses {@code ID:TABLES:ROW_BYTES:ROWS}, or the output of {@link #toString}. */
    public static StreamPrefix parse(Dataset dataset, String text) {
        checkArgument(
                text.matches("([0-9]{1,9}:){3}[0-9]{1,18}(-[0-9]{1,18}:[0-9]{1,9}-[0-9]{1,9})?"),
                "'%s' is not ID:TABLES:ROW_BYTES:ROWS, optionally followed by -SENT_ROWS:CHANGES-SENT_CHANGES",
                text);
        long[] fields = Pattern.compile("[:-]")
                .splitAsStream(text)
                .mapToLong(Long::parseLong)
                .toArray();
        RowStream stream = new RowStream(dataset, (int) fields[0], (int) fields[1], (int) fields[2]);
        return fields.length == 4
                ? new StreamPrefix(stream, fields[3])
                : new StreamPrefix(
                        stream, new RequestCounts(fields[3], fields[4]), new RequestCounts(fields[5], fields[6]));
    }

    /** Returns the number of acknowledged writes. */
    public long rowCount() {
        return writes.acknowledgedCount();
    }

    @Override
    public String toString() {
        return Joiner.on(':')
                .join(stream.getId(), stream.countTables(), stream.getPayloadBytes(), writes, schemaChanges);
    }
}
