package io.schemafence.agent.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Random histories of writes, overlapping attempts, restarts, passes, cleanups and rollbacks, without a page budget. */
class AuditPropertiesTest {
    private static final int STEP_COUNT = 150;

    @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
    void auditReportsEveryNeededObjectThatARollbackHasRemoved(@ForAll long seed) {
        runHistory(seed, false);
    }

    @Example
    void historyDetectsAnAuditThatIgnoresItsWitnesses() {
        assertThatThrownBy(() -> LongStream.range(0, 20).forEach(seed -> runHistory(seed, true)))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("reported keys");
    }

    private static void runHistory(long seed, boolean hidesLostWitnesses) {
        Random random = new Random(seed);
        try (AuditFixture fixture = new AuditFixture()) {
            RollbackStore store = fixture.rawStore;
            ObjectStore view = hidesLostWitnesses ? hideLostWitnesses(store) : store;
            fixture.restartAgent(view);
            List<String> keys = new ArrayList<>();
            List<AuditFixture.Manifest> manifests = new ArrayList<>();
            for (int step = 0; step < STEP_COUNT; step++) {
                switch (random.nextInt(17)) {
                    case 0, 1 -> keys.addAll(fixture.writePacks(random.nextInt(1 << random.nextInt(9))));
                    case 2 -> fixture.restartAgent(view);
                    case 3 -> fixture.runPasses(Duration.ofMinutes(random.nextInt(40)));
                    case 4 -> injectRollback(store, random);
                    case 5 ->
                        store.delete(
                                hidesLostWitnesses
                                        ? List.of()
                                        : manifests.stream()
                                                .map(AuditFixture.Manifest::key)
                                                .filter(key -> random.nextInt(8) == 0)
                                                .toList());
                    case 6, 7, 8 -> {
                        List<String> needed = keys.subList(random.nextInt(keys.size() / 4 + 1), keys.size());
                        fixture.prepareAttempt(needed);
                        keys.removeAll(fixture.audit
                                .findUnusable(ReferencedObjects.ofKeys(keys))
                                .streamKeys()
                                .toList());
                        AuditFixture.Manifest manifest =
                                fixture.writeManifest(keys.subList(random.nextInt(keys.size() / 4 + 1), keys.size()));
                        manifests.add(manifest);
                        if (random.nextBoolean()) {
                            fixture.audit
                                    .startEarlyCheck(manifest.key(), manifest.content())
                                    .join();
                        }
                    }
                    case 12, 13, 14 -> fixture.audit.verifyRecentWrites();
                    case 15, 16 -> {
                        fixture.prepareAttempt(keys);
                        keys.removeAll(fixture.audit
                                .findUnusable(ReferencedObjects.ofKeys(keys))
                                .streamKeys()
                                .toList());
                        checkAudit(fixture, fixture.createEmbeddedManifest(keys));
                    }
                    default -> {
                        manifests.removeIf(manifest -> hidesLostWitnesses && !store.containsObject(manifest.key()));
                        if (!manifests.isEmpty()) {
                            checkAudit(
                                    fixture,
                                    manifests.get(
                                            manifests.size() - 1 - random.nextInt(Math.min(3, manifests.size()))));
                        }
                    }
                }
            }
        }
    }

    /** Rolls the store back now, or before one of the audit's later requests. */
    private static void injectRollback(RollbackStore store, Random random) {
        int writeCount = Math.max(0, store.countWrites() - random.nextInt(1 << random.nextInt(9)));
        AtomicInteger remainingCount = new AtomicInteger(random.nextInt(4));
        store.beforeRequest = () -> {
            if (remainingCount.getAndDecrement() == 0) {
                store.rollBack(writeCount);
            }
        };
        store.beforeRequest.run();
    }

    private static void checkAudit(AuditFixture fixture, AuditFixture.Manifest manifest) {
        RollbackStore store = fixture.rawStore;
        List<String> missing = manifest.key().isEmpty() || store.containsObject(manifest.key())
                ? ReferencedObjects.of(manifest.content())
                        .streamKeys()
                        .filter(key -> !store.containsObject(key))
                        .toList()
                : List.of(manifest.key());
        List<String> reported = fixture.auditManifest(manifest);
        assertThat(reported).as("reported keys").noneMatch(store::containsObject);
        if (!reported.contains(manifest.key())) {
            assertThat(reported).as("reported keys").containsAll(missing);
        }
    }

    /** Answers the read of each witness, whether or not it exists. */
    private static ObjectStore hideLostWitnesses(RollbackStore store) {
        return new ForwardingObjectStore(store) {
            @Override
            public byte[] readAtMost(String key, long offset, int length) {
                return new byte[length];
            }
        };
    }
}
