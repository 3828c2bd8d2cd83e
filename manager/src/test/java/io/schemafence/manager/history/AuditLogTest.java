package io.schemafence.manager.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.time.Clock;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AuditLogTest {
    /** journal/lost-record-before-checkpoint.md */
    @Test
    void lostRecordBeforeTheNewestCheckpointIsListed() {
        ObjectStore store = new MemoryObjectStore();
        Catalog writer = new Catalog(store, Clock.systemUTC(), Runnable::run);
        LongStream.rangeClosed(1, 12)
                .forEach(rate -> writer.append("operator", new ControlEvents.RateLimitChanged(rate << 20)));
        List<String> keys = store.list("catalog/")
                .map(StoredObject::key)
                .filter(key -> key.endsWith("/000000000005.json"))
                .toList();
        assertThat(keys).hasSize(2);

        store.delete(keys);

        assertThat(AuditLog.readEntries(new Catalog(store, Clock.systemUTC(), Runnable::run), 3, 7))
                .map(entry -> entry.position() + " " + entry.action())
                .containsExactly("4 rate_limit_changed", "5 record_lost", "6 rate_limit_changed");
    }
}
