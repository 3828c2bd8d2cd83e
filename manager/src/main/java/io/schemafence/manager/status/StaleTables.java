package io.schemafence.manager.status;

import io.schemafence.manager.status.SystemStatus.Problem;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.ReasonCode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The tables that no recovery point and no backup has held for {@link #MAX_AGE}, although points are taken.
 *
 * @param pointId the newest point, or empty if there is no such table
 */
record StaleTables(List<String> names, String pointId) {
    static final StaleTables NONE = new StaleTables(List.of(), "");

    /** Ten points. A large compaction keeps a table without a base out of a few. */
    static final Duration MAX_AGE = Duration.ofMinutes(5);

    private static final int MAX_NAMED_COUNT = 10;

    /**
     * Reads {@code points}, which are newest first, only while some table is lacking in all of them.
     *
     * @param omittedNames the {@code keyspace.table} names that the newest point cannot restore
     */
    static StaleTables findTables(List<String> omittedNames, Iterable<BackupEntry> points, List<BackupEntry> backups) {
        List<String> names = new ArrayList<>(omittedNames);
        BackupEntry newest = null;
        for (BackupEntry point : names.isEmpty() ? List.<BackupEntry>of() : points) {
            newest = Objects.requireNonNullElse(newest, point);
            Instant oldestTime = newest.start().time().minus(MAX_AGE);
            // A table that a restore is filling has its own problem, and its rows are in the restore's source.
            names.removeIf(name -> point.getUnrestorableTables()
                    .findReason(name)
                    .filter(reason -> reason != ReasonCode.RESTORE_UNFINISHED)
                    .isEmpty());
            if (names.isEmpty()) {
                break;
            } else if (!point.start().time().isAfter(oldestTime)) {
                backups.stream()
                        .filter(backup -> backup.start().time().isAfter(oldestTime))
                        .forEach(backup -> names.removeIf(backup::restoresTable));
                return new StaleTables(List.copyOf(names), newest.id().value());
            }
        }
        return NONE;
    }

    Optional<Problem> findProblem() {
        return names.isEmpty()
                ? Optional.empty()
                : Optional.of(new Problem(
                        "table_stale",
                        "Tables that no recovery point or backup of the last " + MAX_AGE.toMinutes()
                                + " minutes holds: "
                                + names.size() + " ("
                                + String.join(", ", names.subList(0, Math.min(names.size(), MAX_NAMED_COUNT)))
                                + (names.size() > MAX_NAMED_COUNT ? ", ...)" : ")"),
                        "Run `schemafence backup`. `schemafence show " + pointId + "` has the reason for each table"));
    }
}
