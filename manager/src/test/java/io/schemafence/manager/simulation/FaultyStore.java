package io.schemafence.manager.simulation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import io.schemafence.store.UnknownOutcomeException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One process's view of the store. Any request may fail, lose its reply or land late, or crash or pause the process. As on
 * a distributed MinIO, a second unconditional write of a key destroys the object at a later time, and an unacknowledged
 * one may leave an object that is listed with its full size and is not intact.
 */
final class FaultyStore extends ForwardingObjectStore {
    static final int MAX_DELAY_MILLIS = 15_000;
    /** As in {@code StoreTasks}. */
    private static final int MAX_BATCH_SIZE = 16;

    private final Environment environment;
    private final SimulatedProcess process;
    private final Map<String, byte[]> cachedRecords = new HashMap<>();

    @SuppressWarnings("ThreadLocalUsage") // Each simulated process has its own.
    private final ThreadLocal<Batch> batches = ThreadLocal.withInitial(Batch::new);

    /** The requests that one thread would have sent concurrently: tasks of the request executor, or an object and its copy. */
    private static final class Batch {
        boolean inTask;
        boolean writingCopy;
        boolean hasOnlyCopy;
        int size;
        long endMillis = -1;
    }

    FaultyStore(Environment environment, SimulatedProcess process) {
        super(environment.store);
        this.environment = environment;
        this.process = process;
    }

    @Override
    public void put(String key, ObjectContent content) {
        batches.get().writingCopy = key.endsWith(".copy");
        if (environment.bug == PlantedBug.MANIFEST_STORED_ONCE && key.endsWith(".copy")) {
            return;
        }
        if (environment.bug == PlantedBug.RETRY_KEEPS_KEY) {
            retryWrite(() -> sendPut(key, content));
            return;
        }
        try {
            sendPut(key, content);
        } catch (UnknownOutcomeException e) {
            if (environment.bug != PlantedBug.LISTED_OBJECT_TRUSTED
                    || findSize(key).isEmpty()) {
                throw e;
            }
        }
    }

    @Override
    public String retryWrite(Supplier<String> attempt) {
        try {
            return attempt.get();
        } catch (StoreException e) {
            // The other half of the failures stand for exhausted retries.
            if (environment.random.nextBoolean()) {
                environment.incrementCount("retried write");
                return retryWrite(attempt);
            }
            throw e;
        }
    }

    @Override
    public String hedgeWrite(String firstKey, long byteCount, Supplier<String> write) {
        String key = write.get();
        return environment.drawFault("hedged write") ? write.get() : key;
    }

    @Override
    public boolean createIfAbsent(String key, byte[] content) {
        if (environment.bug == PlantedBug.RECORD_STORED_ONCE && key.startsWith("catalog/mirrors/")) {
            return true;
        }
        boolean isCreated = executeWrite(key, () -> super.createIfAbsent(key, content));
        if (!isCreated
                && key.startsWith("catalog/records/")
                && environment.bug == PlantedBug.RETRY_WITHOUT_VALIDATION) {
            CatalogBugs.appendWithoutValidation(environment.store, content);
            throw new UnknownOutcomeException(key, new IOException("Written at a later position"));
        }
        if (isCreated) {
            cacheRecord(key, content);
        }
        return isCreated;
    }

    @Override
    public Optional<byte[]> find(String key) {
        // Checkpoints of one position are read in the order of their random names, which must not change the run.
        if (key.startsWith("catalog/checkpoints/") && environment.partiallyWrittenKeys.contains(key)) {
            return super.find(key);
        }
        Optional<byte[]> content =
                Optional.ofNullable(cachedRecords.get(key)).or(() -> executeRead(() -> super.find(key)));
        content.ifPresent(bytes -> cacheRecord(key, bytes));
        return content;
    }

    @Override
    public InputStream openRange(String key, long offset, long length) {
        return executeRead(() -> super.openRange(key, offset, length));
    }

    @Override
    public OptionalLong findSize(String key) {
        return executeRead(() -> super.findSize(key));
    }

    @Override
    public Stream<StoredObject> list(String prefix) {
        return executeRead(() -> super.list(prefix).toList()).stream();
    }

    @Override
    public List<String> listDirectories(String prefix) {
        return executeRead(() -> super.listDirectories(prefix));
    }

    @Override
    public void delete(Collection<String> keys) {
        keys.forEach(key -> executeWrite(key, () -> {
            super.delete(List.of(key));
            return true;
        }));
    }

    @CanIgnoreReturnValue
    private String sendPut(String key, ObjectContent content) {
        if (!environment.sentKeys.add(key)) {
            environment.scheduler.schedule(
                    environment.random.nextInt(MAX_DELAY_MILLIS), () -> super.delete(List.of(key)));
        } else if (environment.drawFault("partial write")) {
            beginRequest();
            super.put(key, ObjectContent.of(new byte[Math.toIntExact(content.getLength())]));
            environment.partiallyWrittenKeys.add(key);
            throw new UnknownOutcomeException(key, new IOException("Simulated abort"));
        }
        // A late write has sent its body, although the caller may revoke the content.
        ObjectStore sent = new MemoryObjectStore();
        sent.put(key, content);
        return executeWrite(key, () -> {
            super.put(key, ObjectContent.of(sent.get(key)));
            return key;
        });
    }

    private void cacheRecord(String key, byte[] content) {
        if (environment.bug == PlantedBug.CACHED_RECORDS_TRUSTED && key.startsWith("catalog/mirrors/")) {
            cachedRecords.put(key, content);
        }
    }

    private <T> T executeRead(Supplier<T> request) {
        beginRequest();
        T result = request.get();
        injectProcessFault();
        return result;
    }

    private <T> T executeWrite(String key, Supplier<T> request) {
        beginRequest();
        if (environment.drawFault("late write")) {
            environment.scheduler.schedule(
                    environment.random.nextInt(MAX_DELAY_MILLIS), () -> Objects.requireNonNull(request.get()));
            throw new UnknownOutcomeException(key, new IOException("Simulated timeout"));
        }
        T result = request.get();
        injectProcessFault();
        if (environment.drawFault("lost store reply")) {
            throw new UnknownOutcomeException(key, new IOException("Simulated lost reply"));
        }
        return result;
    }

    private void beginRequest() {
        process.checkAlive();
        injectProcessFault();
        process.sleep(environment.fixedStoreMillis > 0 ? computeFixedLatency() : environment.drawLatencyMillis());
        if (environment.drawFault("store error")) {
            throw new StoreException(StoreErrorKind.TRANSIENT, "Simulated store error");
        }
    }

    /** The tasks of the request executor run one after another here, so the first of each batch takes the time of all. */
    private long computeFixedLatency() {
        Batch batch = batches.get();
        long nowMillis = environment.scheduler.getTimeMillis();
        boolean joinsBatch =
                (batch.inTask || batch.hasOnlyCopy) && batch.endMillis == nowMillis && batch.size < MAX_BATCH_SIZE;
        batch.hasOnlyCopy = batch.writingCopy;
        batch.writingCopy = false;
        if (joinsBatch) {
            batch.size++;
            return 0;
        }
        batch.size = 1;
        batch.endMillis = batch.inTask ? nowMillis + environment.fixedStoreMillis : -1;
        return environment.fixedStoreMillis;
    }

    @Override
    public Executor getRequestExecutor() {
        return task -> {
            batches.get().inTask = true;
            try {
                task.run();
            } finally {
                batches.get().inTask = false;
            }
        };
    }

    private void injectProcessFault() {
        if (environment.drawFault("manager crash")) {
            process.crash();
            process.checkAlive();
        }
        if (environment.drawFault("thread pause")) {
            process.sleep(environment.random.nextInt(MAX_DELAY_MILLIS));
        }
    }
}
