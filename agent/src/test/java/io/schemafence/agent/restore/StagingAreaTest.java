package io.schemafence.agent.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.schemafence.protocol.agent.SkippedReplica;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StagingAreaTest {
    private static final RestoreId RESTORE_ID = new RestoreId("restore-20270108T020000Z-7f3a9c");
    private static final TableId SOURCE_ID = new TableId(new UUID(0, 1));
    private static final StagingArea.Import IMPORT = new StagingArea.Import(
            new TableId(new UUID(0, 2)),
            ImmutableRangeSet.of(Range.openClosed(1L, 5L)),
            700,
            List.of(SkippedReplica.newBuilder()
                    .setReason("pack-1")
                    .setRowsMissing(true)
                    .build()));

    @TempDir
    Path dataDirectory;

    @Test
    void resumesCompleteSstablesAndDeletesAllOtherFiles() throws IOException {
        BuildResult complete;
        BuildResult unrecorded;
        BuildResult truncated;
        try (StagingArea area = openArea()) {
            complete = writeSstable(area);
            unrecorded = writeSstable(area);
            truncated = writeSstable(area);
            area.recordResult(SOURCE_ID, "complete", complete);
            area.recordResult(SOURCE_ID, "truncated", truncated);
            area.recordImport(SOURCE_ID, IMPORT);
        }
        Files.write(getDataFile(truncated), new byte[1]);
        openArea().close();

        try (StagingArea area = openArea()) {
            assertThat(area.findResult(SOURCE_ID, "complete")).contains(complete);
            assertThat(area.findResult(SOURCE_ID, "truncated")).isEmpty();
            assertThat(area.findImport(SOURCE_ID)).contains(IMPORT);
        }
        assertThat(getDataFile(complete)).exists();
        assertThat(getDataFile(unrecorded)).doesNotExist();
        assertThat(getDataFile(truncated)).doesNotExist();
    }

    @Test
    void ignoresAJournalRecordThatIsTornAtAnyByte() throws IOException {
        try (StagingArea area = openArea()) {
            area.recordImport(SOURCE_ID, IMPORT);
        }
        Path journal = dataDirectory.resolve(".schemafence-restore/backups/" + RESTORE_ID + "/journal");
        byte[] content = Files.readAllBytes(journal);

        for (int length = 0; length < content.length; length++) {
            Files.write(journal, Arrays.copyOf(content, length));
            try (StagingArea area = openArea()) {
                assertThat(area.findImport(SOURCE_ID)).isEmpty();
            }
        }
    }

    @Test
    void refusesARestoreThatHasEnded() throws IOException {
        BuildResult result;
        try (StagingArea area = openArea()) {
            result = writeSstable(area);
        }
        getDirectories().endRestore(RESTORE_ID);

        assertThat(getDataFile(result)).doesNotExist();
        assertThatThrownBy(this::openArea).hasMessageContaining("has already ended");
    }

    @Test
    void deletesTheFilesOfAnAbandonedRestoreButRemembersItsImports() throws IOException {
        BuildResult result;
        try (StagingArea area = openArea()) {
            result = writeSstable(area);
            area.recordResult(SOURCE_ID, "task", result);
            area.recordImport(SOURCE_ID, IMPORT);
        }

        getDirectories().deleteAbandonedFiles(id -> false, Instant.now());
        assertThat(getDataFile(result)).exists();

        getDirectories().deleteAbandonedFiles(RESTORE_ID.value()::equals, Instant.now());
        assertThat(getDataFile(result)).doesNotExist();
        try (StagingArea area = openArea()) {
            assertThat(area.findResult(SOURCE_ID, "task")).isEmpty();
            assertThat(area.findImport(SOURCE_ID)).contains(IMPORT);
        }

        getDirectories().deleteAbandonedFiles(id -> true, Instant.now().plus(Duration.ofDays(31)));
        assertThat(dataDirectory.resolve(".schemafence-restore/backups")).isEmptyDirectory();
    }

    @Test
    void refusesAnSstableThatWouldFillTheDisk() throws IOException {
        try (StagingArea area = openArea()) {
            assertThatThrownBy(() -> area.createTaskDirectory(
                            0, Files.getFileStore(dataDirectory).getTotalSpace()))
                    .hasMessageContaining("must stay free");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "key, true, true, true",
        "key, false, true, false",
        "other, true, false, false",
        "'', true, false, false"
    })
    void nextRestoreTakesOverFilesOnlyByKeyAndImportsOnlyOfResumedTables(
            String key, boolean isResumed, boolean hasResult, boolean hasImport) throws IOException {
        KeptFiles kept = keepOneResult();
        RestoreId next = RestoreId.generate();

        kept.adoptFiles(next, key);

        assertThat(kept.sumBytes()).isZero();
        for (int attempt = 0; attempt < 2; attempt++) {
            try (StagingArea area =
                    new StagingArea(getDirectories(), next, isResumed ? Set.of(IMPORT.targetId()) : Set.of())) {
                assertThat(area.findResult(SOURCE_ID, "task")
                                .filter(result -> Files.exists(getDataFile(result)))
                                .isPresent())
                        .isEqualTo(hasResult);
                assertThat(area.findImport(SOURCE_ID).isPresent()).isEqualTo(hasImport);
            }
        }
    }

    @Test
    void keptFilesExpireAndNoLateCallOfTheirRestoreTakesThem() throws IOException {
        KeptFiles kept = keepOneResult();

        assertThatThrownBy(() -> kept.adoptFiles(RESTORE_ID, "key")).hasMessageContaining("has already ended");
        kept.keepFiles(RESTORE_ID, "key");
        kept.deleteExpiredFiles(Instant.now());
        assertThat(kept.sumBytes()).isPositive();
        kept.deleteExpiredFiles(Instant.now().plus(KeptFiles.RETENTION).plusSeconds(60));
        assertThat(kept.sumBytes()).isZero();
    }

    private KeptFiles keepOneResult() throws IOException {
        try (StagingArea area = openArea()) {
            area.recordResult(SOURCE_ID, "task", writeSstable(area));
            area.recordImport(SOURCE_ID, IMPORT);
        }
        KeptFiles kept = new KeptFiles(getDirectories());
        kept.keepFiles(RESTORE_ID, "key");
        getDirectories().endRestore(RESTORE_ID);
        return kept;
    }

    private StagingDirectories getDirectories() {
        return new StagingDirectories(List.of(dataDirectory));
    }

    private StagingArea openArea() throws IOException {
        return new StagingArea(getDirectories(), RESTORE_ID, Set.of());
    }

    private static BuildResult writeSstable(StagingArea area) throws IOException {
        BuildResult result = BuildResult.newBuilder()
                .addSstables(StagedSstable.newBuilder()
                        .setDirectory(area.createTaskDirectory(0, 0).toString())
                        .setName("oa-1-big")
                        .putComponentSizes(SstableComponents.DATA, 10))
                .build();
        Files.write(getDataFile(result), new byte[10]);
        return result;
    }

    private static Path getDataFile(BuildResult result) {
        return SstableComponents.getStagedPath(result.getSstables(0), SstableComponents.DATA);
    }
}
