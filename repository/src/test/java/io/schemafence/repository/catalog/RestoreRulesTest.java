package io.schemafence.repository.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.TableSelection;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreRulesTest {
    private static final RestoreProgress NO_PROGRESS = RestoreProgress.createInitial(List.of(), List.of());

    private final CatalogFixture fixture = new CatalogFixture();
    private final RestoreId id = fixture.startRestore(fixture.takeBackup(TableSelection.ALL));

    @Test
    void cancelledRestoreKeepsItsLeaseAndGrantsUntilItIsReleased() {
        ByteString grants = ByteString.copyFromUtf8("grants");
        fixture.append(new RestoreEvents.RestoreUpdated(id, CatalogFixture.MANAGER, NO_PROGRESS, grants));
        assertRefused(new RestoreEvents.RestoreReleased(id, CatalogFixture.MANAGER), Refusal.STILL_RUNNING);
        fixture.append(new RestoreEvents.RestoreEnded(id, null, CatalogFixture.REASON, NO_PROGRESS, false));

        CatalogState replayed = CatalogFixture.openCatalog(fixture.getStore()).read();
        assertThat(replayed.findLease(id)).isPresent();
        assertThat(replayed.findRestore(id).orElseThrow().resumption().grants()).isEqualTo(grants);
        assertRefused(
                new RestoreEvents.RestoreUpdated(id, CatalogFixture.MANAGER, NO_PROGRESS, grants), Refusal.NOT_RUNNING);
        assertRefused(
                new RestoreEvents.RestoreEnded(id, CatalogFixture.MANAGER, null, NO_PROGRESS, true),
                Refusal.NOT_RUNNING);
        assertRefused(new RestoreEvents.RestoreReleased(id, "manager-2"), Refusal.LEASE_LOST);
        assertThat(fixture.append(new RestoreEvents.RestoreReleased(id, CatalogFixture.MANAGER))
                        .findLease(id))
                .isEmpty();
    }

    private void assertRefused(CatalogEvent event, Refusal expected) {
        assertThatThrownBy(() -> fixture.append(event))
                .isInstanceOfSatisfying(
                        CatalogRefusalException.class,
                        e -> assertThat(e.getRefusal()).isEqualTo(expected));
    }
}
