package io.schemafence.repository;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the repository's descriptor before the first read, and that the repository exists before the first write.
 * Checking on first use lets a service start during a store outage, and with read-only credentials.
 */
final class ValidatingObjectStore extends ForwardingObjectStore {
    static final String PROBE_KEY = ObjectKeys.CATALOG_PREFIX + "probe";

    private final ExecutorService requestExecutor = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setDaemon(true)
            .setNameFormat("store-copy-%d")
            .build());
    private final RepositoryDescriptor descriptor;
    private final ObjectStore rawStore;
    private final RepositorySettings settings;
    private final @Nullable Runnable creationCheck;
    private volatile boolean descriptorChecked;
    private volatile boolean writable;

    /** Creates a missing repository if there is a {@code creationCheck}, and that does not throw. */
    ValidatingObjectStore(ObjectStore rawStore, RepositorySettings settings, @Nullable Runnable creationCheck) {
        super(settings.applyEncryption(rawStore));
        this.rawStore = rawStore;
        this.settings = settings;
        this.creationCheck = creationCheck;
        descriptor = new RepositoryDescriptor(rawStore, settings);
    }

    /** Returns false if the repository has not been created. */
    boolean checkDescriptor() {
        if (!descriptorChecked && descriptor.readContent().isPresent()) {
            descriptorChecked = true;
        }
        return descriptorChecked;
    }

    Set<String> findDamagedDescriptors() {
        return descriptor.findRepairs().keySet();
    }

    Set<String> repairDescriptor(boolean dryRun) {
        Map<String, byte[]> repairs = descriptor.findRepairsOrRecreate(getDelegate());
        if (!dryRun) {
            repairs.forEach((key, content) -> ObjectWrites.overwriteDamagedObject(rawStore, key, content));
        }
        return repairs.keySet();
    }

    void checkWritable() {
        if (writable) {
            return;
        }
        if (creationCheck != null) {
            checkDescriptor();
            checkConditionalWrites();
            descriptor.createMissingObjects(getDelegate(), creationCheck);
        }
        if (!checkDescriptor()) {
            throw new StoreException("There is no repository at " + settings.uri()
                    + ". Agents and managers need the same repository, and a directory must be mounted on every host");
        }
        writable = true;
    }

    @Override
    public void put(String key, ObjectContent content) {
        if (content.getLength() > MAX_OBJECT_SIZE) {
            throw new IllegalArgumentException(
                    "Object " + key + " has " + content.getLength() + " bytes; the limit is " + MAX_OBJECT_SIZE);
        }
        checkWritable();
        super.put(key, content);
    }

    /** Checks first, so that the requests of the check, which have their own retries, are not repeated with the write. */
    @Override
    public String hedgeWrite(String firstKey, long byteCount, Supplier<String> write) {
        checkWritable();
        return super.hedgeWrite(firstKey, byteCount, write);
    }

    @Override
    public boolean createIfAbsent(String key, byte[] content) {
        checkWritable();
        return super.createIfAbsent(key, content);
    }

    @Override
    public Optional<byte[]> find(String key) {
        checkDescriptor();
        return super.find(key);
    }

    @Override
    public InputStream openRange(String key, long offset, long length) {
        checkDescriptor();
        return super.openRange(key, offset, length);
    }

    @Override
    public byte[] readAtMost(String key, long offset, int length) {
        checkDescriptor();
        return getDelegate().readAtMost(key, offset, length);
    }

    @Override
    public List<Supplier<Stream<StoredObject>>> splitListing(String prefix, List<String> boundaryKeys) {
        return getDelegate().splitListing(prefix, boundaryKeys);
    }

    @Override
    public Executor getRequestExecutor() {
        return requestExecutor;
    }

    @Override
    public void close() {
        requestExecutor.shutdownNow();
        super.close();
    }

    private void checkConditionalWrites() {
        boolean isCreated = createProbe();
        if (isCreated && createProbe()) {
            throw new StoreException(
                    "The server of " + settings.uri() + " ignores If-None-Match, so two managers could overwrite"
                            + " each other's catalog records. Use a server that supports conditional writes");
        }
    }

    @CanIgnoreReturnValue
    boolean createProbe() {
        return rawStore.createIfAbsent(PROBE_KEY, ObjectKeys.createToken().getBytes(StandardCharsets.UTF_8));
    }
}
