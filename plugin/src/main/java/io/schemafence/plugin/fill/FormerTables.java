package io.schemafence.plugin.fill;

import com.google.common.cache.CacheBuilder;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.schema.MetadataLogReader;
import io.schemafence.plugin.schema.MetadataLogReader.LogEntry;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.exceptions.CoordinatorBehindException;
import org.apache.cassandra.exceptions.RequestExecutionException;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.tcm.Transformation;
import org.apache.cassandra.tcm.log.Entry;

/** Computes the definitions of dropped tables from the metadata log, without blocking a messaging thread. Thread-safe. */
final class FormerTables implements AutoCloseable {
    private static final int MAX_CACHED_TABLE_COUNT = 2_000;

    private record DefinitionKey(TableId id, long epoch) {}

    private final ExecutorService executor =
            Executors.newSingleThreadExecutor(PluginThreads.createFactory("former-tables"));
    private final Map<DefinitionKey, CompletableFuture<Optional<TableMetadata>>> definitions = CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED_TABLE_COUNT)
            .<DefinitionKey, CompletableFuture<Optional<TableMetadata>>>build()
            .asMap();

    /**
     * Returns the definition of table {@code id} at {@code epoch}, or empty if the log no longer yields it.
     *
     * @throws CoordinatorBehindException until that is known. Cassandra then answers with a failure and keeps the connection
     */
    Optional<TableMetadata> findTable(TableId id, long epoch) {
        DefinitionKey key = new DefinitionKey(id, epoch);
        ClusterMetadata current = ClusterMetadata.current();
        // Otherwise the caller lacks the table only because this node had not applied its creation.
        if (epoch < current.epoch.getEpoch() && current.schema.getTableMetadata(id) == null) {
            CompletableFuture<Optional<TableMetadata>> definition = definitions.computeIfAbsent(
                    key, unused -> CompletableFuture.supplyAsync(() -> computeDefinition(key), executor));
            if (definition.isDone()) {
                if (!definition.isCompletedExceptionally()) {
                    return definition.join();
                }
                definitions.remove(key, definition);
            }
        }
        throw new CoordinatorBehindException(
                "The definition of table " + id + " at epoch " + epoch + " is not known yet");
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    /** Throws only if the CMS is unavailable, because a permanent failure would block all later hints. */
    private static Optional<TableMetadata> computeDefinition(DefinitionKey key) {
        try {
            return Optional.ofNullable(computeMetadata(key.epoch()).schema.getTableMetadata(key.id()));
        } catch (RequestExecutionException e) {
            throw e;
        } catch (IOException | RuntimeException | AssertionError e) {
            PluginThreads.logFailure(
                    "Cannot compute the definition of table " + key.id() + " at epoch " + key.epoch(), e);
            return Optional.empty();
        }
    }

    private static ClusterMetadata computeMetadata(long epoch) throws IOException {
        ClusterMetadata snapshot =
                ClusterMetadataService.instance().snapshotManager().getSnapshotBefore(Epoch.create(epoch));
        ClusterMetadata metadata =
                snapshot == null ? new ClusterMetadata(DatabaseDescriptor.getPartitioner()) : snapshot;
        long nextEpoch = metadata.epoch.getEpoch() + 1;
        while (nextEpoch <= epoch) {
            List<LogEntry> page = MetadataLogReader.readPage(nextEpoch, epoch);
            if (page.isEmpty()) {
                throw new IOException("The metadata log lacks epoch " + nextEpoch);
            }
            for (LogEntry entry : page) {
                metadata = decodeEntry(entry).execute(metadata).success().metadata;
            }
            nextEpoch += page.size();
        }
        return metadata;
    }

    private static Transformation decodeEntry(LogEntry entry) throws IOException {
        if (entry.transformation().hasRemaining()) {
            return entry.kind().fromVersionedBytes(entry.transformation());
        }
        Iterator<Entry> stored = ClusterMetadataService.instance()
                .log()
                .storage()
                .getEntries(Epoch.create(entry.epoch() - 1), Epoch.create(entry.epoch()))
                .iterator();
        if (!stored.hasNext()) {
            throw new IOException("This node has skipped the " + entry.kind() + " entry of epoch " + entry.epoch());
        }
        return stored.next().transform;
    }
}
