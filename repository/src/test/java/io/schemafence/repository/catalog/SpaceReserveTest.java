package io.schemafence.repository.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.schemafence.junit.ExpectedFailure;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpaceReserveTest {
    /** journal/failed-backups-exhaust-reserve.md. The store has space for each start's primary, and for no mirror. */
    @Test
    void repeatedBackupsInAFullStoreTakeOnePiece() {
        CatalogFixture fixture = new CatalogFixture();
        new SpaceReserve(fixture.getStore()).fillReserve();
        AtomicBoolean hasSpace = new AtomicBoolean();
        Catalog catalog = CatalogFixture.openCatalog(new ForwardingObjectStore(fixture.getStore()) {
            @Override
            public void put(String key, ObjectContent content) {
                checkSpace();
                super.put(key, content);
            }

            @Override
            public boolean createIfAbsent(String key, byte[] content) {
                if (CatalogRepair.isMirrorKey(key)) {
                    checkSpace();
                }
                return super.createIfAbsent(key, content);
            }

            @Override
            public void delete(Collection<String> keys) {
                hasSpace.set(true);
                super.delete(keys);
            }

            private void checkSpace() {
                if (!hasSpace.get()) {
                    throw new StoreException(StoreErrorKind.FULL, "No space left on device");
                }
            }
        });
        Runnable startBackup =
                () -> catalog.append("tester", fixture.createStart(TableSelection.ALL, CatalogFixture.CLUSTER, null));
        startBackup.run();
        hasSpace.set(false);

        assertThatThrownBy(startBackup::run).hasMessageContaining("No space left");
        assertThat(fixture.getStore().list("catalog/reserve/"))
                .as("the marker and three pieces")
                .hasSize(4);

        hasSpace.set(true);
        startBackup.run();
        assertThat(fixture.getStore().list("catalog/reserve/")).hasSize(5);
    }

    /** journal/failed-backups-exhaust-reserve.md. The log takes what is left of a piece after each record. */
    @Test
    @ExpectedFailure("failure of the record with which cleanup frees the log")
    void repeatedExpiriesLeaveAPieceForCleanup() {
        CatalogFixture fixture = new CatalogFixture();
        List<BackupId> ids = Stream.generate(() -> fixture.takeBackup(TableSelection.ALL))
                .limit(5)
                .toList();
        SessionId sessionId = SessionId.generate(Instant.EPOCH, new Random(1));
        fixture.append(new SessionEvents.SessionOpened(sessionId, Pins.NONE));
        new SpaceReserve(fixture.getStore()).fillReserve();
        AtomicBoolean hasSpace = new AtomicBoolean();
        Catalog catalog = CatalogFixture.openCatalog(new ForwardingObjectStore(fixture.getStore()) {
            @Override
            public boolean createIfAbsent(String key, byte[] content) {
                if (!hasSpace.get() && fixture.getStore().find(key).isEmpty()) {
                    throw new StoreException(StoreErrorKind.FULL, "No space left on device");
                }
                return super.createIfAbsent(key, content);
            }

            @Override
            public void delete(Collection<String> keys) {
                hasSpace.set(true);
                super.delete(keys);
            }
        });
        for (BackupId id : ids) {
            Throwable failure =
                    catchThrowable(() -> catalog.append("tester", new RetentionEvents.BackupsExpired(List.of(id))));
            assertThat(failure == null || failure instanceof StoreException)
                    .as("%s", failure)
                    .isTrue();
            hasSpace.set(false);
        }

        assertThat(catchThrowable(() -> catalog.append("tester", new SessionEvents.SessionClosed(sessionId))))
                .as("failure of the record with which cleanup frees the log")
                .isNull();
    }

    @Test
    void openingASessionInAFullStoreLeavesTheReserve() {
        CatalogFixture fixture = new CatalogFixture();
        fixture.takeBackup(TableSelection.ALL);
        ObjectStore store = fixture.getStore();
        new SpaceReserve(store).fillReserve();
        long objectCount = store.list("catalog/reserve/").count();
        Catalog catalog = CatalogFixture.openCatalog(new ForwardingObjectStore(store) {
            @Override
            public boolean createIfAbsent(String key, byte[] content) {
                throw new StoreException(StoreErrorKind.FULL, "No space for " + key);
            }
        });
        SessionId sessionId = SessionId.generate(Instant.EPOCH, new Random(1));

        assertThatThrownBy(() -> catalog.append("tester", new SessionEvents.SessionOpened(sessionId, Pins.NONE)))
                .hasMessageContaining("No space");

        assertThat(store.list("catalog/reserve/").count()).isEqualTo(objectCount);
    }
}
