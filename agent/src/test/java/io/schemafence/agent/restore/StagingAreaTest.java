package io.schemafence.agent.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagingAreaTest {
    private static final RestoreId RESTORE_ID = new RestoreId("restore-20270108T020000Z-7f3a9c");
    private static final TableId SOURCE_ID = new TableId(new UUID(0, 1));
    private static final TableId TARGET_ID = new TableId(new UUID(0, 2));

    @TempDir
    Path dataDirectory;

    @Test
    void resumesCompleteSstablesAndDeletesAllOtherFiles() throws IOException {
        StagedSstable complete;
        StagedSstable unrecorded;
        StagedSstable truncated;
        try (StagingArea area = openArea()) {
            complete = writeSstable(area, "oa-1-big");
            unrecorded = writeSstable(area, "oa-2-big");
            truncated = writeSstable(area, "oa-3-big");
            area.recordSstable("complete", complete);
            area.recordSstable("truncated", truncated);
            area.recordImport(SOURCE_ID, TARGET_ID);
        }
        Files.write(getDataFile(truncated), new byte[1]);

        openArea().close();
        try (StagingArea area = openArea()) {
            assertThat(area.findSstable("complete")).contains(complete);
            assertThat(area.findSstable("truncated")).isEmpty();
            assertThat(area.findImport(SOURCE_ID)).contains(TARGET_ID);
        }
        assertThat(getDataFile(complete)).exists();
        assertThat(getDataFile(unrecorded)).doesNotExist();
        assertThat(getDataFile(truncated)).doesNotExist();
    }

    @Test
    void ignoresAJournalRecordThatIsTornAtAnyByte() throws IOException {
        try (StagingArea area = openArea()) {
            area.recordImport(SOURCE_ID, TARGET_ID);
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
        StagedSstable sstable;
        try (StagingArea area = openArea()) {
            sstable = writeSstable(area, "oa-1-big");
        }
        StagingArea.deleteArea(List.of(dataDirectory), RESTORE_ID);
        assertThat(getDataFile(sstable)).doesNotExist();
        assertThatThrownBy(this::openArea).hasMessageContaining("has already ended");
    }

    @Test
    void refusesAnSstableThatWouldFillTheDisk() throws IOException {
        try (StagingArea area = openArea()) {
            assertThatThrownBy(() -> area.selectDirectory(
                            Files.getFileStore(dataDirectory).getTotalSpace()))
                    .hasMessageContaining("must stay free");
        }
    }

    private StagingArea openArea() throws IOException {
        return new StagingArea(List.of(dataDirectory), RESTORE_ID);
    }

    private static StagedSstable writeSstable(StagingArea area, String name) throws IOException {
        StagedSstable sstable = StagedSstable.newBuilder()
                .setDirectory(area.selectDirectory(0).toString())
                .setName(name)
                .putComponentSizes(SstableComponents.DATA, 10)
                .build();
        Files.write(getDataFile(sstable), new byte[10]);
        return sstable;
    }

    private static Path getDataFile(StagedSstable sstable) {
        return SstableComponents.getStagedPath(sstable, SstableComponents.DATA);
    }
}
