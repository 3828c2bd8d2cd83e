package io.schemafence.repository.verify;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.cleanup.RandomHistory;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExpiredBackupVerificationTest {
    @Test
    void backupThatExpiresDuringAReadOnlyCheckIsNotReportedAsDamaged() {
        CatalogFixture fixture = new CatalogFixture();
        RandomHistory history = new RandomHistory(fixture, new Random(1));
        BackupId id = history.takeBackup();
        BackupEntry backup = fixture.getCatalog().read().getBackup(id);
        history.expireBackup(id);
        fixture.getStore().delete(history.streamKeys(id).toList());
        BackupVerifier verifier = new BackupVerifier(fixture.getStore(), fixture.getCatalog());

        assertThatThrownBy(() -> verifier.checkBackup(backup, new VerifyOptions(false, 100, Optional.empty())))
                .hasMessageContaining("has expired");
    }
}
