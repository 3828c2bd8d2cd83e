package io.schemafence.repository;

import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import io.schemafence.store.UnknownOutcomeException;
import io.schemafence.store.file.FileObjectStore;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A directory repository that fails with a transient error while it is unmounted. A bare mount point would accept
 * writes, and report every object as absent. The checks apply once this instance has seen the repository.
 */
final class MountCheckingObjectStore extends ForwardingObjectStore {
    /** Any of these shows the mount, so a lost descriptor remains repairable. */
    private static final List<String> MARKER_PATHS =
            List.of(RepositoryDescriptor.KEY, RepositoryDescriptor.COPY_KEY, ValidatingObjectStore.PROBE_KEY);

    private final Path root;
    private final Runnable creationCheck;
    private volatile boolean hasSeenRepository;

    /** {@code creationCheck} precedes each write to a directory without a repository, and throws to refuse it. */
    MountCheckingObjectStore(Path root, Runnable creationCheck) {
        super(new FileObjectStore(root));
        this.root = root;
        this.creationCheck = creationCheck;
    }

    @Override
    public void put(String key, ObjectContent content) {
        checkMountedOrNew();
        super.put(key, content);
        checkMountedAfterWrite(key);
    }

    @Override
    public boolean createIfAbsent(String key, byte[] content) {
        checkMountedOrNew();
        boolean isCreated = super.createIfAbsent(key, content);
        checkMountedAfterWrite(key);
        return isCreated;
    }

    @Override
    public Optional<byte[]> find(String key) {
        return readWhileMounted(() -> super.find(key));
    }

    @Override
    public InputStream openRange(String key, long offset, long length) {
        checkMounted();
        try {
            return super.openRange(key, offset, length);
        } catch (ObjectNotFoundException e) {
            checkMounted();
            throw e;
        }
    }

    @Override
    public OptionalLong findSize(String key) {
        return readWhileMounted(() -> super.findSize(key));
    }

    /** The listing is lazy, so the second check runs when the caller reaches its end. */
    @Override
    public Stream<StoredObject> list(String prefix) {
        checkMounted();
        return Stream.concat(super.list(prefix), Stream.of(prefix).flatMap(unused -> {
            checkMounted();
            return Stream.empty();
        }));
    }

    @Override
    public List<String> listDirectories(String prefix) {
        return readWhileMounted(() -> super.listDirectories(prefix));
    }

    @Override
    public void delete(Collection<String> keys) {
        checkMounted();
        super.delete(keys);
    }

    private <T> T readWhileMounted(Supplier<T> read) {
        checkMounted();
        T result = read.get();
        checkMounted();
        return result;
    }

    void checkMountedOrNew() {
        checkMounted();
        if (!hasSeenRepository) {
            creationCheck.run();
        }
    }

    private void checkMountedAfterWrite(String key) {
        try {
            checkMounted();
        } catch (StoreException e) {
            throw new UnknownOutcomeException(key, e);
        }
    }

    private void checkMounted() {
        // Read first, because another thread may create the repository during this check.
        boolean isExpected = hasSeenRepository;
        // A path that cannot be examined fails the request itself, with the cause.
        if (MARKER_PATHS.stream().map(root::resolve).anyMatch(Files::exists)) {
            hasSeenRepository = true;
        } else if (isExpected && MARKER_PATHS.stream().map(root::resolve).allMatch(Files::notExists)) {
            throw new StoreException(
                    StoreErrorKind.TRANSIENT,
                    "The repository has disappeared from " + root
                            + ". Mount it, or, if it was emptied on purpose, restart the managers and run `schemafence repository adopt`");
        }
    }
}
