package io.schemafence.agent.rate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.StoreException;
import io.schemafence.store.UploadLimiter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.OptionalLong;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LowPriorityStoreTest {
    private static final Duration SLOW = Duration.ofMillis(200);

    private final MemoryObjectStore objects = new MemoryObjectStore();
    private final Queue<Duration> probeLatencies = new ArrayDeque<>();
    private Duration responseDelay = Duration.ZERO;
    private boolean failsProbes;
    private long nowNanos;
    private int probeCount;

    private final LowPriorityStore store = new LowPriorityStore(new DelayingStore(), Runnable::run, new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @BeforeEach
    void measureBaseline() {
        writePack();
        assertThat(probeCount).isEqualTo(1);
    }

    @Test
    void queueThatDelaysEveryProbeLowersTheRate() {
        probeLatencies.addAll(Collections.nCopies(8, SLOW));

        writePack();

        assertThat(probeCount).isEqualTo(9);
        assertThat(store.getRate()).isLessThan(StoreRateController.INITIAL_BYTES_PER_SECOND);
    }

    @Test
    void slowProbesBeforeAFastOneAreJitter() {
        probeLatencies.addAll(Collections.nCopies(7, SLOW));

        writePack();

        assertThat(store.getRate()).isGreaterThan(StoreRateController.INITIAL_BYTES_PER_SECOND);
    }

    @Test
    void blockedWriteLowersTheRateUntilTheStoreHasBeenIdle() {
        responseDelay = Duration.ofSeconds(3);
        writePack();
        writePack();
        assertThat(store.getRate()).isLessThan(StoreRateController.INITIAL_BYTES_PER_SECOND);

        nowNanos += Duration.ofHours(1).toNanos();
        writePack();

        assertThat(store.getRate()).isEqualTo(StoreRateController.INITIAL_BYTES_PER_SECOND);
    }

    @Test
    void failedProbeLowersTheRateAndFailsNoWrite() {
        failsProbes = true;

        writePack();

        assertThat(objects.list("")).hasSize(2).allMatch(object -> object.size() == UploadLimiter.LARGE_WRITE_BYTES);
        assertThat(store.getRate()).isLessThan(StoreRateController.INITIAL_BYTES_PER_SECOND);
    }

    @Test
    void smallWriteSendsNoProbe() {
        nowNanos += Duration.ofHours(1).toNanos();

        store.put("small", new byte[UploadLimiter.LARGE_WRITE_BYTES - 1]);

        assertThat(probeCount).isEqualTo(1);
    }

    private void writePack() {
        nowNanos += LowPriorityStore.PROBE_INTERVAL.toNanos();
        store.put("pack-" + nowNanos, new byte[UploadLimiter.LARGE_WRITE_BYTES]);
    }

    private final class DelayingStore extends ForwardingObjectStore {
        DelayingStore() {
            super(objects);
        }

        @Override
        public void put(String key, ObjectContent content) {
            super.put(key, content);
            nowNanos += responseDelay.toNanos();
        }

        @Override
        public OptionalLong findSize(String key) {
            probeCount++;
            if (failsProbes) {
                throw new StoreException("injected failure");
            }
            nowNanos += probeLatencies.isEmpty() ? 0 : probeLatencies.remove().toNanos();
            return super.findSize(key);
        }
    }
}
