package io.schemafence.repository.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.junit.ExpectedFailure;
import io.schemafence.repository.cleanup.RandomHistory;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UnacknowledgedRecordTest {
    /** The writer dies during the write of the primary, which the store serves for a while and then discards. */
    @Test
    @ExpectedFailure("backups after the store has discarded the record")
    void listedBackupSurvivesTheLossOfAnUnacknowledgedRecord() {
        CatalogFixture fixture = new CatalogFixture();
        ObjectStore store = fixture.getStore();
        new RandomHistory(fixture, new Random(1)).takeBackup();
        long position = fixture.getCatalog().read().position();
        store.delete(List.of(RecordLog.getMirrorKey(position)));
        List<BackupEntry> expectedBackups =
                CatalogFixture.openCatalog(store).read().listBackups();

        store.delete(List.of(RecordLog.getKey(position)));

        assertThat(CatalogFixture.openCatalog(store).read().listBackups())
                .as("backups after the store has discarded the record")
                .isEqualTo(expectedBackups);
    }
}
