package io.schemafence.protocol.schema;

import io.schemafence.protocol.format.Annotations;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.TableDefinition;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Represents {@code filling_restore_id} in options that CQL can set: a prefix of the comment, and disabled compaction.
 * One statement sets or removes both, the schema log orders it against snapshots, and it survives restarts. Each part
 * marks the table by itself and records the table's own compaction setting, because a client can replace the other.
 *
 * <p>One {@code ALTER TABLE} can replace both. The catalog still names the tables of a recorded restore, but not those of a
 * read-only one. Its mark therefore has a third part, a prefix of the first column's comment, which no table option changes.
 */
public final class FillMark {
    /** The {@code filling_restore_id} of a table whose comment a client has replaced. */
    public static final String UNKNOWN_RESTORE_ID = "restore-unknown";

    private static final String COLUMN_PREFIX = "[incomplete: schemafence]";

    private static final String ENABLED = "enabled";
    private static final String UNSET = "default";
    private static final Pattern PREFIX =
            Pattern.compile("\\[incomplete: schemafence (restore-[0-9A-Za-z-]+), then compaction enabled=(\\w+)]");

    /** By the table's own setting, the value of {@code enabled} while it is marked. Cassandra keeps but ignores the case. */
    private static final Map<String, String> MARKED_VALUES = Map.of(UNSET, "fAlSe", "true", "fAlSE", "false", "fALsE");

    private FillMark() {}

    /** Returns the definition as Cassandra stores it. */
    public static TableDefinition encode(TableDefinition table) {
        if (table.getFillingRestoreId().isEmpty()) {
            return table;
        }
        String ownSetting = table.getOptions().getCompactionOrDefault(ENABLED, UNSET);
        TableDefinition.Builder encoded = table.toBuilder().clearFillingRestoreId();
        encoded.getAnnotationsBuilder()
                .setComment("[incomplete: schemafence %s, then compaction enabled=%s]%s"
                        .formatted(
                                table.getFillingRestoreId(),
                                ownSetting,
                                table.getAnnotations().getComment()));
        encoded.getOptionsBuilder()
                .putCompaction(ENABLED, MARKED_VALUES.getOrDefault(ownSetting.toLowerCase(Locale.ROOT), "false"));
        if (table.getFillMarkOnColumn()) {
            encoded.clearFillMarkOnColumn()
                    .getColumnsBuilder(0)
                    .getAnnotationsBuilder()
                    .setComment(
                            COLUMN_PREFIX + table.getColumns(0).getAnnotations().getComment());
        }
        return encoded.build();
    }

    /** Returns whether {@code cql} sets the prefix of a column's comment, which must not count toward {@code max_comment_length}. */
    public static boolean isColumnMarkedBy(String cql) {
        return cql.startsWith("COMMENT ON COLUMN ") && cql.contains(" IS '" + COLUMN_PREFIX);
    }

    /** Returns {@link #UNKNOWN_RESTORE_ID} if {@code columnComment}, that of a table's first column, marks the table. */
    public static Optional<String> findRestoreIdInColumn(String columnComment) {
        return columnComment.startsWith(COLUMN_PREFIX) ? Optional.of(UNKNOWN_RESTORE_ID) : Optional.empty();
    }

    /** Returns the restore that a table's {@code comment} and {@code compaction}, as Cassandra stores them, name. */
    public static Optional<String> findRestoreId(String comment, Map<String, String> compaction) {
        Matcher prefix = PREFIX.matcher(comment);
        return prefix.lookingAt()
                ? Optional.of(prefix.group(1))
                : findOwnSetting(compaction).map(setting -> UNKNOWN_RESTORE_ID);
    }

    /** The inverse of {@link #encode}. */
    public static TableDefinition decode(TableDefinition table) {
        return decodeOptions(decodeColumn(table));
    }

    private static TableDefinition decodeColumn(TableDefinition table) {
        String comment = table.getColumnsCount() == 0
                ? ""
                : table.getColumns(0).getAnnotations().getComment();
        if (!comment.startsWith(COLUMN_PREFIX)) {
            return table;
        }
        TableDefinition.Builder decoded =
                table.toBuilder().setFillingRestoreId(UNKNOWN_RESTORE_ID).setFillMarkOnColumn(true);
        ColumnDefinition.Builder column = decoded.getColumnsBuilder(0);
        column.getAnnotationsBuilder().setComment(comment.substring(COLUMN_PREFIX.length()));
        if (column.getAnnotations().equals(Annotations.getDefaultInstance())) {
            column.clearAnnotations();
        }
        return decoded.build();
    }

    private static TableDefinition decodeOptions(TableDefinition table) {
        String comment = table.getAnnotations().getComment();
        Matcher prefix = PREFIX.matcher(comment);
        if (!prefix.lookingAt()) {
            return findOwnSetting(table.getOptions().getCompactionMap())
                    .map(setting ->
                            setCompactionEnabled(table.toBuilder().setFillingRestoreId(UNKNOWN_RESTORE_ID), setting))
                    .orElse(table);
        }
        TableDefinition.Builder decoded = table.toBuilder().setFillingRestoreId(prefix.group(1));
        decoded.getAnnotationsBuilder().setComment(comment.substring(prefix.end()));
        if (decoded.getAnnotations().equals(Annotations.getDefaultInstance())) {
            decoded.clearAnnotations();
        }
        return setCompactionEnabled(decoded, prefix.group(2));
    }

    private static Optional<String> findOwnSetting(Map<String, String> compaction) {
        return MARKED_VALUES.entrySet().stream()
                .filter(entry -> entry.getValue().equals(compaction.get(ENABLED)))
                .map(Map.Entry::getKey)
                .findAny();
    }

    private static TableDefinition setCompactionEnabled(TableDefinition.Builder table, String setting) {
        if (setting.equals(UNSET)) {
            table.getOptionsBuilder().removeCompaction(ENABLED);
        } else {
            table.getOptionsBuilder().putCompaction(ENABLED, setting);
        }
        return table.build();
    }
}
