package io.schemafence.repository.backup;

import io.schemafence.protocol.id.BackupId;
import java.util.Optional;
import java.util.stream.Stream;

/** How a user names a backup or recovery point. {@link SourceResolver} finds it. */
public sealed interface SourceName {
    /** Parses an ID or an alias, or throws as {@link BackupId#parse} does. */
    static SourceName parse(String text) {
        return Alias.findAlias(text).map(SourceName.class::cast).orElseGet(() -> new Id(BackupId.parse(text)));
    }

    /** One backup or recovery point. */
    record Id(BackupId id) implements SourceName {
        @Override
        public String toString() {
            return id.value();
        }
    }

    /** A name whose source changes with each backup or recovery point. */
    enum Alias implements SourceName {
        LATEST("latest"),
        LATEST_POINT("latest-point");

        private final String text;

        Alias(String text) {
            this.text = text;
        }

        public static Optional<Alias> findAlias(String text) {
            return Stream.of(values()).filter(alias -> alias.text.equals(text)).findAny();
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
