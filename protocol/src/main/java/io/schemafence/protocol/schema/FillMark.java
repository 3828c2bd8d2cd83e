package io.schemafence.protocol.schema;

import io.schemafence.protocol.format.Annotations;
import io.schemafence.protocol.format.TableDefinition;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Represents {@code filling_restore_id} in options that CQL can set: a prefix of the comment, and disabled compaction.
 * One statement sets or removes both, the schema log orders it against snapshots, and it survives restarts. The prefix
 * records the table's own compaction setting, so removing the mark needs no other state.
 */
public final class FillMark {
    private static final String ENABLED = "enabled";
    private static final String UNSET = "default";
    private static final Pattern PREFIX =
            Pattern.compile("\\[incomplete: schemafence (restore-[0-9A-Za-z-]+), then compaction enabled=(\\w+)]");

    private FillMark() {}

    /** Returns the definition as Cassandra stores it. */
    public static TableDefinition encode(TableDefinition table) {
        if (table.getFillingRestoreId().isEmpty()) {
            return table;
        }
        TableDefinition.Builder encoded = table.toBuilder().clearFillingRestoreId();
        encoded.getAnnotationsBuilder()
                .setComment("[incomplete: schemafence %s, then compaction enabled=%s]%s"
                        .formatted(
                                table.getFillingRestoreId(),
                                table.getOptions().getCompactionOrDefault(ENABLED, UNSET),
                                table.getAnnotations().getComment()));
        encoded.getOptionsBuilder().putCompaction(ENABLED, "false");
        return encoded.build();
    }

    /** Returns the restore that a table's comment, as Cassandra stores it, names. */
    public static Optional<String> findRestoreId(String comment) {
        Matcher prefix = PREFIX.matcher(comment);
        return prefix.lookingAt() ? Optional.of(prefix.group(1)) : Optional.empty();
    }

    /** The inverse of {@link #encode}. */
    public static TableDefinition decode(TableDefinition table) {
        String comment = table.getAnnotations().getComment();
        Matcher prefix = PREFIX.matcher(comment);
        if (!prefix.lookingAt()) {
            return table;
        }
        TableDefinition.Builder decoded = table.toBuilder().setFillingRestoreId(prefix.group(1));
        decoded.getAnnotationsBuilder().setComment(comment.substring(prefix.end()));
        if (decoded.getAnnotations().equals(Annotations.getDefaultInstance())) {
            decoded.clearAnnotations();
        }
        if (prefix.group(2).equals(UNSET)) {
            decoded.getOptionsBuilder().removeCompaction(ENABLED);
        } else {
            decoded.getOptionsBuilder().putCompaction(ENABLED, prefix.group(2));
        }
        return decoded.build();
    }
}
