package io.schemafence.repository.cleanup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.catalog.DamageEvents;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.SessionEvents;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UploadSessionTest {
    private final Random random = new Random(3);
    private final CatalogFixture fixture = new CatalogFixture();
    private final RandomHistory history = new RandomHistory(fixture, random);
    private final ObjectStore store = fixture.getStore();

    /** With this many backups, the following cleanups are incremental. */
    @BeforeEach
    void takeBackups() {
        IntStream.range(0, 8).forEach(index -> history.takeBackup());
        new Cleanup(store, fixture.getCatalog(), Runnable::run).run("tester", new CleanupOptions(false, true));
    }

    @Test
    void objectsStayWhileTheSessionIsOpenOrPinnedOrABackupReferencesThem() {
        SessionId session = openSession(Pins.NONE);
        String prefix = ObjectKeys.getNodePrefix(CatalogFixture.HOSTS.get(0), session);
        List.of("pack-a-0", "pack-a-1").forEach(name -> store.put(prefix + name, new byte[1]));
        runCleanup();
        SessionId successor = openSession(new Pins(List.of(), List.of(), List.of(session)));
        fixture.append(new SessionEvents.SessionClosed(session));
        runCleanup();
        assertThat(store.list(prefix)).hasSize(2);

        BackupId first = history.takeBackup(session, prefix + "pack-a-0");
        history.forgetKey(first, prefix + "pack-a-0");
        history.takeBackup();
        BackupId last = history.takeBackup(session, prefix + "pack-a-0");
        fixture.append(new SessionEvents.SessionClosed(successor));
        runCleanup();
        history.expireBackup(first);
        runCleanup();
        assertThat(store.list(prefix)).extracting(StoredObject::key).containsExactly(prefix + "pack-a-0");

        history.expireBackup(last);
        runCleanup();
        assertThat(store.list(prefix)).isEmpty();
        assertThat(CatalogFixture.openCatalog(store).read())
                .isEqualTo(fixture.getCatalog().read());
        assertThat(fixture.getCatalog().read().sessions().closed()).isEmpty();
    }

    @Test
    void closedSessionCanNeitherBeCommittedNorPinnedNorOpenedAgain() {
        SessionId session = openSession(Pins.NONE);
        fixture.append(new SessionEvents.SessionClosed(session));

        assertThatThrownBy(() -> history.takeBackup(
                        session, ObjectKeys.createNodeKey(CatalogFixture.HOSTS.get(0), session, "pack") + "-0"))
                .hasMessageContaining("neither open nor pinned");
        assertThatThrownBy(() -> openSession(new Pins(List.of(), List.of(), List.of(session))))
                .hasMessageContaining("neither open nor pinned");
        assertThatThrownBy(() -> fixture.append(new SessionEvents.SessionOpened(session, Pins.NONE)))
                .hasMessageContaining("already exists");
    }

    @Test
    void sessionKeepsAnExpiredBackupUntilItCloses() {
        BackupId base = history.takeBackup();
        SessionId session = openSession(new Pins(List.of(base), List.of(), List.of()));
        history.expireBackup(base);
        runCleanup();
        assertThat(history.streamKeys(base)).allMatch(key -> store.findSize(key).isPresent());

        fixture.append(new SessionEvents.SessionClosed(session));
        runCleanup();

        assertThat(store.list(ObjectKeys.getBackupPrefix(base))).isEmpty();
    }

    @Test
    void damageOfASessionsObjectIsRememberedUntilTheSessionCloses() {
        SessionId session = openSession(Pins.NONE);
        String key = ObjectKeys.getNodePrefix(CatalogFixture.HOSTS.get(0), session) + "pack-a-0";
        fixture.append(new DamageEvents.DamageFound(List.of(key), Map.of()))
                .backups()
                .keySet()
                .forEach(history::expireBackup);
        Cleanup cleanup = new Cleanup(store, fixture.getCatalog(), Runnable::run);

        cleanup.run("tester", CleanupOptions.DEFAULT);
        assertThat(fixture.getCatalog().read().reuse().damagedKeys()).containsOnlyKeys(key);

        fixture.append(new SessionEvents.SessionClosed(session));
        cleanup.run("tester", CleanupOptions.DEFAULT);
        assertThat(fixture.getCatalog().read().reuse().damagedKeys()).isEmpty();
    }

    private SessionId openSession(Pins pins) {
        SessionId id = SessionId.generate(Instant.EPOCH, random);
        fixture.append(new SessionEvents.SessionOpened(id, pins));
        return id;
    }

    private void runCleanup() {
        assertThat(new Cleanup(store, fixture.getCatalog(), Runnable::run)
                        .run("tester", CleanupOptions.DEFAULT)
                        .full())
                .isFalse();
    }
}
