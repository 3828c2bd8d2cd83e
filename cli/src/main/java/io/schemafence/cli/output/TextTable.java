package io.schemafence.cli.output;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Left-aligned columns. A cell is a JSON value or any object's string form. */
public final class TextTable {
    private static final int COLUMN_GAP = 2;

    private final List<List<String>> rows = new ArrayList<>();

    public TextTable addRow(Object... cells) {
        rows.add(Arrays.stream(cells)
                .map(cell -> cell instanceof JsonNode value ? Formats.formatValue(value) : cell.toString())
                .toList());
        return this;
    }

    /** Adds a label and a value, unless the value is null, absent or an empty array. */
    public TextTable addRowIfPresent(String label, JsonNode value) {
        return Formats.isAbsent(value) || (value.isArray() && value.isEmpty()) ? this : addRow(label, value);
    }

    /** Returns the rows, each with its line break. */
    @Override
    public String toString() {
        int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
        for (List<String> row : rows) {
            for (int column = 0; column < row.size(); column++) {
                widths[column] = Math.max(widths[column], row.get(column).length());
            }
        }
        StringBuilder text = new StringBuilder();
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < row.size(); column++) {
                line.append(row.get(column))
                        .append(" ".repeat(widths[column] - row.get(column).length() + COLUMN_GAP));
            }
            text.append(line.toString().stripTrailing()).append('\n');
        }
        return text.toString();
    }
}
