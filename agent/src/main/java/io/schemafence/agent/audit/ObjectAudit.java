package io.schemafence.agent.audit;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.UnusableObjects;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.repository.verify.LastBlockChecker;
import io.schemafence.repository.verify.LostObjects;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoreTasks;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Tells which objects of this node a manifest may reference. An acknowledged write is durable, so listings only determine
 * how soon a loss is noticed. A node within its page budget is listed whole for each backup and point. Any other is listed
 * in the background, and completely after the agent's start and after a loss. A rollback is always found before the
 * commit: see {@link ObjectInventory}. Thread-safe.
 */
public final class ObjectAudit {
    /** The budget of a node that is the only one of its cluster. */
    private static final int INITIAL_PAGE_BUDGET = 32;

    private static final int MAX_UNAUDITED_MANIFEST_COUNT = 64;
    /** Checking more objects in each audit costs the store more than the writes of a manifest, which is their witness. */
    private static final int MAX_UNWITNESSED_COUNT = 16;

    private static final String WITNESS_KIND = "witness";

    private final ObjectStore store;
    private final Executor executor;
    private final ObjectInventory inventory = new ObjectInventory();
    private final ObjectScanner scanner;

    /** Held during a listing beyond the budget, so that concurrent uploads share it. */
    private final Object fullPassLock = new Object();

    private final Cache<String, Long> manifestSequences =
            CacheBuilder.newBuilder().maximumSize(MAX_UNAUDITED_MANIFEST_COUNT).build();

    private final Cache<String, CompletableFuture<Void>> earlyChecks =
            CacheBuilder.newBuilder().maximumSize(MAX_UNAUDITED_MANIFEST_COUNT).build();

    private record Write(String key, long startSequence) {}

    private final AtomicReference<Write> newestPack = new AtomicReference<>(new Write("", 0));
    private long lastWitnessSequence;
    private volatile int pageBudget = INITIAL_PAGE_BUDGET;

    /** Whether the last audit listed all objects of its manifest, so that the next needs no early check. */
    private volatile boolean isListedWhole;

    /** {@code executor} must not bound its threads. */
    public ObjectAudit(ObjectStore store, Executor executor) {
        this.store = store;
        this.executor = executor;
        scanner = new ObjectScanner(store, inventory, executor);
    }

    /** Returns a view of {@code target} whose acknowledged writes need no listing. */
    public ObjectStore observeWrites(ObjectStore target) {
        return new ForwardingObjectStore(target) {
            @Override
            public void put(String key, ObjectContent content) {
                long startSequence = inventory.advanceSequence();
                super.put(key, content);
                inventory.recordWrite(key, content.getLength());
                if (ObjectKeys.hasKind(key, PackIndexes.PACK_KIND)) {
                    newestPack.accumulateAndGet(
                            new Write(key, startSequence),
                            BinaryOperator.maxBy(Comparator.comparingLong(Write::startSequence)));
                }
                if (ObjectKeys.hasKind(key, "manifest") || ObjectKeys.hasKind(key, "point")) {
                    manifestSequences.put(key, startSequence);
                }
            }

            @Override
            public byte[] readAtMost(String key, long offset, int length) {
                return target.readAtMost(key, offset, length);
            }
        };
    }

    /** Returns the background work, which exactly one task must advance. */
    public AuditPasses createPasses(Duration interval, Ticker ticker) {
        return new AuditPasses(inventory, scanner, interval, ticker);
    }

    /** Sets the number of pages that a listing may have if a backup or point waits for it. */
    public void setPageBudget(int pageCount) {
        pageBudget = pageCount;
    }

    /** Returns whether the cluster has so many nodes that this one's page budget is 0. */
    public boolean isInLargeCluster() {
        return pageBudget == 0;
    }

    /** Notes that a backup or point has pinned {@code keys}, which the caller no longer changes. The next pass covers them. */
    public void addReferences(ReferencedObjects keys) {
        inventory.addReferences(keys);
    }

    /** Returns whether {@link #listUnknownObjects} would list one of {@code keys}. */
    public boolean hasUnknownObjects(ReferencedObjects keys) {
        return !inventory.selectUnknown(keys).isEmpty();
    }

    /** Lists all of {@code keys} if the budget permits that. */
    public void listWithinBudget(ReferencedObjects keys) {
        var unused = scanner.tryListObjects(keys, pageBudget);
    }

    /**
     * Returns once each of {@code keys} has been acknowledged or listed since the agent's start and since the last loss.
     *
     * @param writerPrefix a prefix that is protected from cleanup, under which a witness can be written
     */
    public void listUnknownObjects(ReferencedObjects keys, String writerPrefix) {
        while (hasUnknownObjects(keys)) {
            synchronized (fullPassLock) {
                ReferencedObjects unknown = inventory.selectUnknown(keys);
                if (!scanner.tryListObjects(unknown, pageBudget)) {
                    // Without a witness, the audit of the next manifest would list the objects again.
                    if (unknown.countNumberedKeys() > ObjectScanner.MAX_HEAD_COUNT
                            && inventory.beginObservation().getWitnessSequence()
                                    == ObjectInventory.EARLIER_PROCESS_SEQUENCE) {
                        writeWitness(writerPrefix);
                    }
                    scanner.listObjects(unknown);
                }
            }
        }
    }

    /** Counts an object as lost if it is shorter than its entry in {@code lengths}, in which a key may occur several times. */
    public void expectLengths(Stream<Map.Entry<NumberedKey, Long>> lengths) {
        lengths.forEach(length -> inventory.expectLength(length.getKey(), length.getValue()));
    }

    /** Counts a listed pack as lost if one of {@code endOffsets} is in its last encrypted block, and that is unreadable. */
    public void checkLastBlocks(Stream<Map.Entry<NumberedKey, Long>> endOffsets) {
        LastBlockChecker.findTruncatedPacks(store, inventory::getUnconfirmedSize, endOffsets)
                .forEach((pack, size) -> inventory.expectLength(pack, size + 1L));
    }

    /**
     * Starts to verify the new objects of the stored manifest {@code manifestKey}, with that manifest as their witness. This
     * overlaps the write of the root manifest, and leaves {@link #auditManifest} one request.
     */
    @CanIgnoreReturnValue
    public CompletableFuture<Void> startEarlyCheck(String manifestKey, NodeManifest manifest) {
        CompletableFuture<Void> check = isListedWhole
                ? CompletableFuture.allOf()
                : CompletableFuture.runAsync(() -> checkEarly(manifestKey, manifest), executor)
                        // The audit repeats what has failed.
                        .exceptionally(failure -> null);
        earlyChecks.put(manifestKey, check);
        return check;
    }

    /**
     * Returns the lost objects among the stored manifest {@code manifestKey} and what it needs. Call it after the write of
     * the root manifest, and check that the root exists: then no rollback before this call has removed any other object.
     */
    public UnusableObjects auditManifest(String manifestKey, NodeManifest manifest) {
        ReferencedObjects needed = ReferencedObjects.of(manifest);
        inventory.addReferences(needed);
        while (true) {
            ObjectInventory.Observation observation = observeWithWitness(manifestKey);
            observeObjects(
                    needed, observation, Optional.ofNullable(earlyChecks.asMap().remove(manifestKey)));
            if (inventory.isCurrent(observation) && observation.witnesses().containsKey(manifestKey)) {
                return describeLoss(inventory.selectLost(needed, true));
            }
            if (!LostObjects.findLostKeys(store, List.of(manifestKey)).isEmpty()) {
                return UnusableObjects.newBuilder().addManifestKeys(manifestKey).build();
            }
        }
    }

    /** Like {@link #auditManifest}, for a manifest that is part of the root manifest's object, and so is no witness. */
    public UnusableObjects auditEmbeddedManifest(NodeManifest manifest) {
        ReferencedObjects needed = ReferencedObjects.of(manifest);
        inventory.addReferences(needed);
        ObjectInventory.Observation observation;
        do {
            observation = inventory.beginObservation();
            observeObjects(needed, observation, Optional.empty());
        } while (!inventory.isCurrent(observation));
        return describeLoss(inventory.selectLost(needed, true));
    }

    /** Returns whether {@code manifest} should be stored by this node, because {@link #verifyRecentWrites} has left many objects. */
    public boolean needsWitness(NodeManifest manifest) {
        return selectNewObjects(ReferencedObjects.of(manifest)).countNumberedKeys() > MAX_UNWITNESSED_COUNT;
    }

    /**
     * Makes the newest pack the witness of what was written before it, so that an audit finds little to check. Does nothing
     * within the page budget. One thread calls this every few seconds.
     */
    public void verifyRecentWrites() {
        Write witness = Objects.requireNonNull(newestPack.get());
        if (isInLargeCluster() && witness.startSequence() > lastWitnessSequence) {
            lastWitnessSequence = witness.startSequence();
            ReferencedObjects unverified = inventory.selectUnverifiedWrites(witness.startSequence());
            if (!unverified.isEmpty()) {
                inventory.addWitness(witness.key(), witness.startSequence());
                verifyObjects(inventory.beginObservation(), unverified);
            }
        }
    }

    /** Stops reporting the findings that {@code manifest} has. Call it once a manager has recorded them. */
    public void removeFindings(NodeManifest manifest) {
        inventory.removeFindings(
                ReferencedObjects.ofSeries(manifest.getUnusableObjects().getSeriesList()));
    }

    /** Returns those of {@code keys} that are known to be missing, archived or too short, or to have such a copy. */
    public ReferencedObjects findUnusable(ReferencedObjects keys) {
        return inventory.selectIncomplete(keys);
    }

    /** Returns the lost objects among {@code keys}, and the lost referenced objects that no manager has recorded. */
    public ReferencedObjects listFindings(ReferencedObjects keys) {
        ReferencedObjects findings = inventory.listFindings();
        findings.addAll(keys);
        return inventory.selectLost(findings, false);
    }

    /** Returns the size of an object, or 0 if it is lost or has been neither acknowledged nor listed. */
    public int getSize(NumberedKey key) {
        return inventory.getSize(key);
    }

    /** Returns the total size of the acknowledged or listed packs and segments under {@code prefix}. */
    public long sumSizes(String prefix) {
        return inventory.sumSizes(prefix);
    }

    /** Returns the time from the first listed write of {@code key}'s series to {@code now}, or 0 before a listing. */
    public Duration computeAge(NumberedKey key, Instant now) {
        return inventory.computeAge(key, now);
    }

    private void checkEarly(String manifestKey, NodeManifest manifest) {
        ReferencedObjects needed = ReferencedObjects.of(manifest);
        inventory.addReferences(needed);
        ObjectInventory.Observation observation = observeWithWitness(manifestKey);
        verifyObjects(observation, selectNewObjects(needed).subtract(inventory.selectUnknown(needed)));
    }

    private void verifyObjects(ObjectInventory.Observation observation, ReferencedObjects unverified) {
        StoreTasks.runConcurrently(
                executor,
                List.<Runnable>of(() -> checkWitnesses(observation), () -> scanner.checkNewObjects(unverified)),
                Runnable::run);
    }

    /** Makes one round of requests for the witnesses, and for those of {@code needed} that they do not cover. */
    private void observeObjects(
            ReferencedObjects needed,
            ObjectInventory.Observation observation,
            Optional<CompletableFuture<Void>> earlyCheck) {
        ReferencedObjects unknown = inventory.selectUnknown(needed);
        ReferencedObjects unverified = selectNewObjects(needed)
                .subtract(unknown)
                .subtract(ReferencedObjects.ofKeys(observation.witnesses().keySet()));
        List<Runnable> checks = List.of(() -> checkWitnesses(observation), () -> {
            isListedWhole = scanner.tryListObjects(needed, pageBudget);
            if (!isListedWhole) {
                scanner.listObjects(unknown);
                earlyCheck.ifPresent(CompletableFuture::join);
                scanner.checkNewObjects(inventory.selectUnverified(unverified));
            }
        });
        StoreTasks.runConcurrently(executor, checks, Runnable::run);
    }

    private ObjectInventory.Observation observeWithWitness(String manifestKey) {
        inventory.addWitness(
                manifestKey,
                Objects.requireNonNullElse(
                        manifestSequences.getIfPresent(manifestKey), ObjectInventory.EARLIER_PROCESS_SEQUENCE));
        return inventory.beginObservation();
    }

    private ReferencedObjects selectNewObjects(ReferencedObjects needed) {
        return inventory.selectUnverified(needed).subtract(inventory.selectLost(needed, true));
    }

    /** Cleanup can delete a witness too, which costs a listing. */
    private void checkWitnesses(ObjectInventory.Observation observation) {
        List<String> keys = List.copyOf(observation.witnesses().keySet());
        if (!StoreTasks.mapConcurrently(store.getRequestExecutor(), keys, this::isWitnessPresent)
                .contains(false)) {
            inventory.confirmWitnesses(observation);
        } else {
            inventory.invalidateObjects();
        }
    }

    /** A pack is too large to read. Any other witness is a manifest, which must be readable too, or has one byte. */
    private boolean isWitnessPresent(String key) {
        return NumberedKey.tryParse(key).isPresent()
                ? LostObjects.exists(store, key)
                : LostObjects.findLostKeys(store, List.of(key)).isEmpty();
    }

    private void writeWitness(String writerPrefix) {
        long startSequence = inventory.advanceSequence();
        inventory.addWitness(
                ObjectWrites.writeObject(
                        store,
                        () -> writerPrefix + WITNESS_KIND + "-" + ObjectKeys.createToken(),
                        ObjectContent.of(new byte[1])),
                startSequence);
    }

    private UnusableObjects describeLoss(ReferencedObjects lost) {
        UnusableObjects.Builder loss = UnusableObjects.newBuilder().addAllSeries(lost.toSeries());
        lost.streamNumberedKeys().forEach(key -> {
            int length = inventory.getTruncatedLength(key);
            if (length > 0) {
                loss.putNeededLengths(key.toString(), length);
            }
        });
        return loss.build();
    }
}
