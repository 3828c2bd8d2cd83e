package io.schemafence.repository.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.store.ForwardingObjectStore;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.repository.store.StoreErrorKind;
import io.schemafence.repository.store.StoreException;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SpaceReserveTest {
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
