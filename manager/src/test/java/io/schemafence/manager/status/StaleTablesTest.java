package io.schemafence.manager.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.catalog.DataLosses;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.catalog.UnrestorableTables;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StaleTablesTest {
    private static final Instant NOW = Instant.parse("2027-01-01T12:00:00Z");
    private static final List<String> NAMES = List.of("shop.carts", "shop.orders");

    @Test
    void tableIsStaleOnceAllPointsOfFiveMinutesLackIt() {
        List<BackupEntry> points = List.of(createPoint(0, NAMES), createPoint(270, NAMES), createPoint(300, NAMES));

        assertThat(StaleTables.findTables(NAMES, points, List.of()).names()).isEqualTo(NAMES);
        assertThat(StaleTables.findTables(NAMES, points.subList(0, 2), List.of())
                        .findProblem())
                .isEmpty();
    }

    @Test
    void onePointWithTheTableSuffices() {
        List<BackupEntry> points =
                List.of(createPoint(0, NAMES), createPoint(270, List.of("shop.orders")), createPoint(300, NAMES));

        assertThat(StaleTables.findTables(NAMES, points, List.of()).names()).containsExactly("shop.orders");
    }

    @Test
    void onlyARecentBackupThatRestoresTheTableCounts() {
        List<BackupEntry> points = List.of(createPoint(0, NAMES), createPoint(300, NAMES));
        TableSelection carts = new TableSelection(List.of("shop.carts"), List.of());
        List<BackupEntry> backups = List.of(
                createEntry(301, TableSelection.ALL, List.of(), ReasonCode.ACCORD_TABLE),
                createEntry(100, TableSelection.ALL, NAMES, ReasonCode.ACCORD_TABLE),
                createEntry(100, carts, List.of(), ReasonCode.ACCORD_TABLE));

        assertThat(StaleTables.findTables(NAMES, points, backups).names()).containsExactly("shop.orders");
    }

    @Test
    void tableThatARestoreFillsIsNotStale() {
        List<BackupEntry> points = List.of(
                createEntry(0, TableSelection.ALL, NAMES, ReasonCode.RESTORE_UNFINISHED), createPoint(300, NAMES));

        assertThat(StaleTables.findTables(NAMES, points, List.of()).names()).isEmpty();
    }

    @Test
    void problemOfThousandsOfTablesIsShort() {
        List<String> names =
                IntStream.range(0, 5_000).mapToObj(index -> "shop.t" + index).toList();

        StaleTables stale =
                StaleTables.findTables(names, List.of(createPoint(0, names), createPoint(300, names)), List.of());

        assertThat(stale.findProblem().orElseThrow().message())
                .contains("5000 (shop.t0, ")
                .hasSizeLessThan(200);
    }

    private static BackupEntry createPoint(int ageSeconds, List<String> omittedNames) {
        return createEntry(ageSeconds, TableSelection.ALL, omittedNames, ReasonCode.OMITTED_FROM_POINT);
    }

    private static BackupEntry createEntry(
            int ageSeconds, TableSelection selection, List<String> omittedNames, ReasonCode reason) {
        RecordHeader header = new RecordHeader(1, NOW.minusSeconds(ageSeconds), "test");
        BackupResult result = new BackupResult(
                BlobReference.getDefaultInstance(),
                omittedNames.isEmpty() ? BackupStatus.RESTORABLE : BackupStatus.INCOMPLETE,
                new Epoch(1),
                Coverage.QUORUM,
                List.of(),
                0,
                0,
                0,
                new UnrestorableTables(Maps.toMap(omittedNames, name -> reason)),
                false,
                DataLosses.NONE);
        BackupParameters parameters = new BackupParameters(selection, false, Duration.ofMinutes(1), null, new Epoch(1));
        return new BackupEntry(BackupId.generate(), parameters, header, header, result, null, null);
    }
}
