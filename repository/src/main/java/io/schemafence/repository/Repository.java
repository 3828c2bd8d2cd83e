package io.schemafence.repository;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.ClusterMatch;
import io.schemafence.store.HedgingObjectStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.s3.S3ObjectStore;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An open repository: its object store, with encryption applied, and its catalog. Thread-safe. */
public final class Repository implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Repository.class);

    private final ValidatingObjectStore store;
    private final Runnable mountCheck;
    private final Catalog catalog;
    private final ExecutorService checkpointExecutor = Executors.newSingleThreadExecutor(new ThreadFactoryBuilder()
            .setDaemon(true)
            .setNameFormat("catalog-checkpoint")
            .build());

    Repository(ObjectStore rawStore, RepositorySettings settings, Runnable creationCheck) {
        store = new ValidatingObjectStore(rawStore, settings, creationCheck);
        mountCheck = rawStore instanceof MountCheckingObjectStore directory ? directory::checkMountedOrNew : () -> {};
        catalog = new Catalog(store, Clock.systemUTC(), checkpointExecutor, settings.formatLocation());
    }

    /**
     * Opens a repository for a command, and checks its format version and key. Nothing is written unless the caller
     * writes, and the catalog refuses the events that are reserved for the owner. A bucket without a repository is empty.
     *
     * @throws MissingRepositoryException if a directory has no repository
     */
    public static Repository openForReading(RepositorySettings settings) {
        Repository repository = openForWriting(settings, () -> {
            throw new MissingRepositoryException(settings.uri());
        });
        repository.catalog.restrictWriter(recorded -> ClusterMatch.UNRELATED);
        try {
            repository.checkMounted();
            if (!repository.store.checkDescriptor()) {
                LOGGER.warn("Nothing has been written to repository {} yet", settings.uri());
            }
            return repository;
        } catch (RuntimeException e) {
            repository.close();
            throw e;
        }
    }

    /** Opens a repository for a manager, without a request. The first write calls {@link #checkWritable}. */
    public static Repository openForWriting(RepositorySettings settings) {
        return openForWriting(settings, () -> {});
    }

    /** Like {@link #openForWriting(RepositorySettings)}. {@code creationCheck} throws if a missing repository may be unmounted or deleted by mistake. */
    public static Repository openForWriting(RepositorySettings settings, Runnable creationCheck) {
        return new Repository(openRawStore(settings, creationCheck), settings, creationCheck);
    }

    /** Returns whether a versioned bucket has a deleted repository at this address, which removing the delete markers would bring back. */
    public static boolean isDeleted(RepositorySettings settings) {
        if (settings.uri().getScheme().equals("file")) {
            return false;
        }
        try (S3ObjectStore bucket = new S3ObjectStore(settings.uri(), settings.s3())) {
            return bucket.hasDeleteMarker(RepositoryDescriptor.KEY);
        }
    }

    /** Opens only the store, for an agent, without a request. Writes fail until a manager has created the repository. */
    public static ObjectStore openStore(RepositorySettings settings) {
        return new ValidatingObjectStore(openRawStore(settings, () -> {}), settings, null);
    }

    /**
     * Creates the repository if it does not exist. Each call sends a conditional write, which changes no object.
     *
     * @throws StoreException if the store is read-only or lacks conditional writes, or the format or the key is wrong
     */
    public void checkWritable() {
        store.checkWritable();
        store.createProbe();
    }

    /** Throws {@link StoreException} if a directory has no repository and may be a bare mount point, whose catalog would read as empty. */
    public void checkMounted() {
        mountCheck.run();
    }

    /** Returns the key of {@code repository.properties} or of its copy, if one of them is lost or corrupt. */
    public Set<String> findDamagedDescriptors() {
        return store.findDamagedDescriptors();
    }

    /**
     * Writes {@code repository.properties} and its copy again where they are damaged, and returns their keys.
     *
     * @throws StoreException if there is no repository, or the format or the key is wrong
     */
    public Set<String> repairDescriptor(boolean dryRun) {
        return store.repairDescriptor(dryRun);
    }

    public ObjectStore getStore() {
        return store;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    @Override
    public void close() {
        MoreExecutors.shutdownAndAwaitTermination(checkpointExecutor, Duration.ofSeconds(10));
        store.close();
    }

    private static ObjectStore openRawStore(RepositorySettings settings, Runnable creationCheck) {
        return settings.uri().getScheme().equals("file")
                ? new MountCheckingObjectStore(Path.of(settings.uri()), creationCheck)
                : new HedgingObjectStore(new S3ObjectStore(settings.uri(), settings.s3()));
    }
}
