package io.schemafence.protocol.schema;

import io.schemafence.protocol.format.Annotations;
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
 */
public final class FillMark {
    /** The {@code filling_restore_id} of a table whose comment a client has replaced. */
    public static final String UNKNOWN_RESTORE_ID = "restore-unknown";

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
        return encoded.build();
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
