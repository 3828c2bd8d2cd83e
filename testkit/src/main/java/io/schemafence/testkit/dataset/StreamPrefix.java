package io.schemafence.testkit.dataset;

import static com.google.common.base.Preconditions.checkArgument;

/** The first {@code rowCount} rows of a stream. */
public record StreamPrefix(RowStream stream, long rowCount) {
    /** Parses {@code ID:TABLES:ROW_BYTES:ROWS}. */
    public static StreamPrefix parse(Dataset dataset, String text) {
        checkArgument(text.matches("([0-9]{1,9}:){3}[0-9]{1,18}"), "'%s' is not ID:TABLES:ROW_BYTES:ROWS", text);
        String[] fields = text.split(":");
        RowStream stream = new RowStream(
                dataset, Integer.parseInt(fields[0]), Integer.parseInt(fields[1]), Integer.parseInt(fields[2]));
        return new StreamPrefix(stream, Long.parseLong(fields[3]));
    }
}
