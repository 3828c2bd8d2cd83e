package io.schemafence.repository.retention;

import static io.schemafence.protocol.selection.TableSelection.ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.RestoreEvents;
import io.schemafence.repository.catalog.RestoreProgress;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiryTest {
    private final CatalogFixture fixture = new CatalogFixture();
    private final Expiry expiry = new Expiry(fixture.getCatalog());
    private final RestoreId restoreId = fixture.startRestore(fixture.takeBackup(ALL));

    @Test
    void safetyBackupExpiresOnlyAfterItsRestoreHasEnded() {
        BackupId id = startSafetyBackup();
        fixture.append(CatalogFixture.createCommit(id, BackupStatus.RESTORABLE, List.of()));
        for (boolean dryRun : List.of(true, false)) {
            assertThatThrownBy(() -> expiry.expireBackups("operator", List.of(id), dryRun))
                    .isInstanceOf(CatalogRefusalException.class)
                    .hasMessageContaining(restoreId.value());
        }

        fixture.append(new RestoreEvents.RestoreEnded(
                restoreId, null, CatalogFixture.REASON, RestoreProgress.createInitial(List.of(), List.of()), false));

        assertThat(expiry.expireBackups("operator", List.of(id), false)).containsExactly(id);
    }

    @Test
    void failedSafetyBackupExpiresWhileItsRestoreRuns() {
        BackupId id = startSafetyBackup();
        fixture.append(new BackupEvents.BackupAborted(id, null, CatalogFixture.REASON, List.of()));

        assertThat(expiry.expireBackups("operator", List.of(id), false)).containsExactly(id);
    }

    private BackupId startSafetyBackup() {
        BackupEvents.BackupStarted start = fixture.createStart(ALL, CatalogFixture.CLUSTER, null);
        fixture.getCatalog().append(restoreId.value(), start);
        return start.id();
    }
}
