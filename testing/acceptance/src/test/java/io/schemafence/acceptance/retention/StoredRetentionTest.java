package io.schemafence.acceptance.retention;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.catalog.RetentionPolicy;
import io.schemafence.repository.retention.Retention;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.file.FileObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Retention on the committed format 1 repository. */
class StoredRetentionTest {
    private static final Path FIXTURE =
            Path.of("src/test/fixtures/format-1-history").toAbsolutePath();
    private static final RetentionPolicy LAST_ONE = new RetentionPolicy(1, 0, 0, 0, 0, ZoneOffset.UTC);

    private final ObjectStore store = new MemoryObjectStore();
    private final Catalog catalog = new Catalog(store, Clock.systemUTC(), Runnable::run);

    @BeforeEach
    void copyFixture() {
        ObjectStore fixture = new FileObjectStore(FIXTURE.resolve("repository"));
        fixture.list("").forEach(object -> store.put(object.key(), fixture.get(object.key())));
    }

    @Test
    void safetyBackupIsRecognized() throws IOException {
        String safetyId = new ObjectMapper()
                .readTree(FIXTURE.resolve("expected.json").toFile())
                .path("safety_backup_id")
                .asText();
        assertThat(catalog.read().listBackups())
                .filteredOn(BackupEntry::isSafetyBackup)
                .map(BackupEntry::id)
                .containsExactly(BackupId.parse(safetyId));
    }

    @Test
    void earlierManagerStopsExpiryUntilItHasPublished() {
        ManagerPolicy policy = new ManagerPolicy(true, LAST_ONE, List.of());
        CatalogState upgraded =
                catalog.append("tester", new RetentionEvents.ManagerPolicyPublished("upgraded", policy));
        assertThat(Retention.selectExpired(upgraded, LAST_ONE)).isEmpty();

        upgraded.managerPolicies()
                .keySet()
                .forEach(name -> catalog.append("tester", new RetentionEvents.ManagerPolicyPublished(name, policy)));
        assertThat(Retention.selectExpired(catalog.read(), LAST_ONE)).isNotEmpty();
    }
}
