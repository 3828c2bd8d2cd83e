package io.schemafence.repository.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.backup.ResolvedSource;
import io.schemafence.repository.backup.SourceResolver;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Readers report the damage that no catalog record names. */
class UnrecordedDamageTest {
    /** journal/deleted-backup-becomes-restorable.md */
    @Test
    void backupThatWasDeletedInAFullStoreStaysDamagedWhenTheNextStarts() {
        CatalogFixture fixture = new CatalogFixture();
        BackupId id = fixture.takeBackup(TableSelection.ALL);
        ObjectStore store = fixture.getStore();
        new SpaceReserve(store).fillReserve();
        AtomicBoolean isFull = new AtomicBoolean(true);
        Catalog catalog = CatalogFixture.openCatalog(new ForwardingObjectStore(store) {
            @Override
            public boolean createIfAbsent(String key, byte[] content) {
                if (isFull.get() && store.find(key).isEmpty()) {
                    throw new StoreException(StoreErrorKind.FULL, "Bucket quota exceeded");
                }
                return super.createIfAbsent(key, content);
            }
        });
        assertThatThrownBy(() -> catalog.append("tester", new RetentionEvents.BackupsExpired(List.of(id))))
                .hasMessageContaining("quota");
        store.delete(List.copyOf(StoredRoots.listRoots(store).keys()));
        isFull.set(false);

        catalog.append("tester", fixture.createStart(TableSelection.ALL, CatalogFixture.CLUSTER, null));

        assertThat(CatalogFixture.openCatalog(store).read().getBackup(id).getStatus())
                .isEqualTo(BackupStatus.DAMAGED);
    }

    /** journal/proxy-page-read-as-object.md */
    @Test
    void latestPointNamesANewerPointWhoseEntryIsCorrupt() {
        HistoryFixture history = new HistoryFixture();
        BackupId backupId = history.addHourly(Map.of());
        BackupId olderId = history.addPoint(backupId);
        BackupId newerId = history.addPoint(backupId);
        String key = RecoveryPoints.getEntryKey(
                history.getState().getSeriesOfPoint(newerId).id(), newerId);
        history.getStore().delete(List.of(key));
        history.getStore().createIfAbsent(key, new byte[] {'{'});

        ResolvedSource resolved =
                new SourceResolver(history.getStore(), history.getState()).resolveRestorable("latest-point");

        assertThat(resolved.source().id()).isEqualTo(olderId);
        assertThat(resolved.warnings()).singleElement().asString().contains(newerId.value(), "damaged");
    }
}
