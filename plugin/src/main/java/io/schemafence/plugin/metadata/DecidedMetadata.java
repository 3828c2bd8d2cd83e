package io.schemafence.plugin.metadata;

import io.schemafence.protocol.plugin.PluginException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.UserFunctions;
import org.apache.cassandra.service.consensus.TransactionalMode;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.Transformation;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Provides the cluster metadata at an epoch that the CMS has decided. Thread-safe.
 *
 * <p>A node publishes an epoch only after its side effects, which for DROP TABLE include a flush of every memtable. The
 * metadata itself is a function of the log, so it is computed here while the node is busy (journal/schema-barrier.md).
 */
public final class DecidedMetadata {
    private static final Logger LOGGER = LoggerFactory.getLogger(DecidedMetadata.class);
    private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(1);

    /** A node that is further behind fetches the log, which takes one request for all entries. */
    private static final int MAX_DERIVED_EPOCH_COUNT = 64;

    /** These change neither the nodes nor the members of the CMS. */
    private static final Set<Transformation.Kind> DERIVED_KINDS = Set.of(
            Transformation.Kind.SCHEMA_CHANGE,
            Transformation.Kind.TRIGGER_SNAPSHOT,
            Transformation.Kind.PREPARE_DROP_ACCORD_TABLE,
            Transformation.Kind.FINISH_DROP_ACCORD_TABLE,
            Transformation.Kind.UPDATE_AVAILABILITY);

    private final Consumer<ClusterMetadata> listener;

    /** Kept until the node has published its epoch, so that each entry is executed once. */
    private @Nullable ClusterMetadata derived;

    /** {@code listener} receives each metadata that is computed instead of awaited, in order. */
    public DecidedMetadata(Consumer<ClusterMetadata> listener) {
        this.listener = listener;
    }

    /**
     * Returns a metadata at or after {@code epoch}. If the node has not applied it yet, it has no keyspace instances.
     *
     * @throws PluginException with {@code DEADLINE_EXCEEDED} after {@code timeout}
     */
    ClusterMetadata resolveEpoch(long epoch, Duration timeout) throws InterruptedException {
        ClusterMetadata metadata = deriveUpTo(epoch);
        return metadata.epoch.getEpoch() >= epoch ? metadata : applyEpoch(epoch, timeout);
    }

    /**
     * Returns once the node has applied {@code epoch}. A member that fails between committing an entry and replicating it
     * leaves the entry in no reachable node's local log, so this node may have to take it from the distributed log.
     */
    static ClusterMetadata applyEpoch(long epoch, Duration timeout) throws InterruptedException {
        try {
            return LogCatchUp.awaitEpoch(epoch, REPLICATION_TIMEOUT);
        } catch (PluginException e) {
            DistributedLog.findEntry(ClusterMetadata.current().fullCMSMembers(), epoch, REPLICATION_TIMEOUT)
                    .ifPresent(entry -> ClusterMetadataService.instance().log().append(List.of(entry.decodeEntry())));
            return LogCatchUp.awaitEpoch(epoch, timeout.minus(REPLICATION_TIMEOUT));
        }
    }

    /** Returns the newest metadata that needs no wait for the node. */
    private synchronized ClusterMetadata deriveUpTo(long epoch) throws InterruptedException {
        ClusterMetadata metadata = getNewestMetadata();
        while (metadata.epoch.getEpoch() < epoch && epoch - metadata.epoch.getEpoch() <= MAX_DERIVED_EPOCH_COUNT) {
            Optional<ClusterMetadata> next = deriveNextMetadata(metadata);
            if (next.isEmpty()) {
                return getNewestMetadata();
            }
            // If the node has overtaken it, the entry was executed against a later published schema.
            if (next.get().epoch.isAfter(ClusterMetadata.current().epoch)) {
                listener.accept(next.get());
                derived = next.get();
            }
            metadata = getNewestMetadata();
        }
        return metadata;
    }

    private ClusterMetadata getNewestMetadata() {
        ClusterMetadata published = ClusterMetadata.current();
        if (derived != null && derived.epoch.isAfter(published.epoch)) {
            return derived;
        }
        derived = null;
        return published;
    }

    private static Optional<ClusterMetadata> deriveNextMetadata(ClusterMetadata metadata) throws InterruptedException {
        long epoch = metadata.epoch.getEpoch() + 1;
        Optional<DistributedLog.LoggedEntry> entry =
                DistributedLog.findEntry(metadata.fullCMSMembers(), epoch, REPLICATION_TIMEOUT);
        String reason;
        if (entry.isEmpty()) {
            reason = "no CMS member has returned its entry";
        } else if (!DERIVED_KINDS.contains(entry.get().kind())) {
            reason = "its entry has kind " + entry.get().kind();
        } else if (!isPublishedSchemaEquivalent(metadata)) {
            reason = "it can depend on a function or keyspace that the node has not applied";
        } else {
            try {
                Transformation.Result result =
                        entry.get().decodeEntry().transform.execute(metadata);
                if (result.isSuccess()) {
                    return Optional.of(result.success().metadata);
                }
                reason = "its execution in advance was rejected: " + result.rejected().reason;
            } catch (RuntimeException e) {
                reason = "its execution in advance failed: " + e;
            }
        }
        LOGGER.info("Waiting for the node to apply epoch {}, because {}", epoch, reason);
        return Optional.empty();
    }

    /**
     * A statement takes two things from the published schema instead of {@code metadata}: the functions that its terms
     * call, and whether its keyspace exists, which decides if a table gets the default {@code transactional_mode}.
     */
    private static boolean isPublishedSchemaEquivalent(ClusterMetadata metadata) {
        boolean hasDefaultMode = DatabaseDescriptor.defaultTransactionalMode() != TransactionalMode.off;
        ClusterMetadata published = ClusterMetadata.current();
        for (KeyspaceMetadata keyspace : metadata.schema.getKeyspaces()) {
            Optional<KeyspaceMetadata> other = published.schema.maybeGetKeyspaceMetadata(keyspace.name);
            if ((hasDefaultMode && other.isEmpty())
                    || !keyspace.userFunctions.equals(
                            other.map(value -> value.userFunctions).orElse(UserFunctions.none()))) {
                return false;
            }
        }
        return true;
    }
}
