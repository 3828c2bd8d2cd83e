package io.schemafence.agent.audit;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.agent.upload.UploadKeys;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.UnusableObjects;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** An audit without a page budget, as on a large cluster, and the steps of an attempt that use it. */
final class AuditFixture implements AutoCloseable {
    static final String WRITER_PREFIX = "nodes/host/writer/";
    static final Duration INTERVAL = AuditPasses.DEFAULT_INTERVAL;

    final RollbackStore rawStore = new RollbackStore();
    final AtomicLong nanos = new AtomicLong();
    ObjectAudit audit;
    AuditPasses passes;

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final UploadKeys keys = new UploadKeys(WRITER_PREFIX);
    private ObjectStore store;

    record Manifest(String key, NodeManifest content) {}

    AuditFixture() {
        restartAgent(rawStore);
    }

    void restartAgent(ObjectStore view) {
        audit = new ObjectAudit(view, executor);
        audit.setPageBudget(0);
        store = audit.observeWrites(view);
        passes = audit.createPasses(INTERVAL, new Ticker() {
            @Override
            public long read() {
                return nanos.get();
            }
        });
    }

    List<String> writePacks(int count) {
        return Stream.generate(() ->
                        ObjectWrites.writeObject(store, () -> keys.createKey("pack"), ObjectContent.of(new byte[100])))
                .limit(count)
                .toList();
    }

    String writeSegment() {
        return ObjectWrites.writeWithCopy(store, () -> keys.createKey("segment"), key -> new byte[100]);
    }

    /** Does what an attempt does before its upload. */
    void prepareAttempt(Collection<String> neededKeys) {
        audit.addReferences(ReferencedObjects.ofKeys(neededKeys));
        audit.listUnknownObjects(ReferencedObjects.ofKeys(neededKeys), WRITER_PREFIX);
    }

    Manifest writeManifest(Collection<String> neededKeys) {
        return new Manifest(
                ObjectWrites.writeObject(
                        store,
                        () -> WRITER_PREFIX + "point-" + ObjectKeys.createToken(),
                        ObjectContent.of(new byte[1])),
                NodeManifest.newBuilder()
                        .addAllObjects(ReferencedObjects.ofKeys(neededKeys).toSeries())
                        .setUnusableObjects(UnusableObjects.newBuilder()
                                .addAllSeries(audit.listFindings(new ReferencedObjects())
                                        .toSeries()))
                        .build());
    }

    /** Returns a manifest without a key, as a manager embeds it. */
    Manifest createEmbeddedManifest(Collection<String> neededKeys) {
        return new Manifest(
                "",
                NodeManifest.newBuilder()
                        .addAllObjects(ReferencedObjects.ofKeys(neededKeys).toSeries())
                        .build());
    }

    /** Returns the keys that the audit reports as lost. */
    List<String> auditManifest(Manifest manifest) {
        audit.removeFindings(manifest.content());
        UnusableObjects lost = manifest.key().isEmpty()
                ? audit.auditEmbeddedManifest(manifest.content())
                : audit.auditManifest(manifest.key(), manifest.content());
        return Stream.concat(
                        lost.getManifestKeysList().stream(),
                        ReferencedObjects.ofSeries(lost.getSeriesList()).streamKeys())
                .toList();
    }

    /** Takes a point that needs {@code neededKeys}, and returns the keys that its audit reports as lost. */
    @CanIgnoreReturnValue
    List<String> takePoint(Collection<String> neededKeys) {
        prepareAttempt(neededKeys);
        return auditManifest(writeManifest(neededKeys));
    }

    List<String> listFindings() {
        return audit.listFindings(new ReferencedObjects()).streamKeys().toList();
    }

    /** Runs the background task for {@code duration}. */
    void runPasses(Duration duration) {
        long endNanos = nanos.get() + duration.toNanos();
        while (nanos.get() < endNanos) {
            nanos.set(Math.min(endNanos, nanos.get() + passes.advancePass().toNanos()));
        }
    }

    void resetCounts() {
        rawStore.listingCount.set(0);
        rawStore.headCount.set(0);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
