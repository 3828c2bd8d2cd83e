package io.schemafence.plugin.seal;

import io.schemafence.plugin.metadata.MetadataEncoding;
import io.schemafence.protocol.log.Seal;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.tcm.Transformation;
import org.apache.cassandra.tcm.listeners.ChangeListener;
import org.apache.cassandra.tcm.log.Entry;
import org.apache.cassandra.tcm.log.LocalLog;

/** Computes each cluster metadata that the node has applied since a seal, from the node's own copy of the metadata log. */
final class EpochReplay {
    /** Bounds memory, since a node can run for months without a plugin. */
    private static final int PAGE_EPOCH_COUNT = 4;

    private final List<ChangeListener> listeners;
    private ClusterMetadata metadata;

    private EpochReplay(ClusterMetadata metadata, List<ChangeListener> listeners) {
        this.metadata = metadata;
        this.listeners = listeners;
    }

    /**
     * Calls {@code notifyPostCommit} for each epoch that the node began to apply between the seal and this call, unless none
     * changed the schema.
     */
    static void replayEpochs(Seal seal, List<ChangeListener> listeners)
            throws IOException, InterruptedException, TimeoutException {
        LocalLog log = ClusterMetadataService.instance().log();
        Epoch sealedEpoch = Epoch.create(seal.getEpoch());
        ClusterMetadata current = log.awaitAtLeast(log.highestPending().orElse(Epoch.EMPTY));
        if (current.epoch.isBefore(sealedEpoch)) {
            throw new IOException("The node has epoch %d, before the seal's epoch %d"
                    .formatted(current.epoch.getEpoch(), seal.getEpoch()));
        }
        if (!current.schema.lastModified().isAfter(sealedEpoch)) {
            return;
        }
        EpochReplay replay = new EpochReplay(
                MetadataEncoding.decodeValue(ClusterMetadata.serializer, seal.getClusterMetadata()), listeners);
        for (long start = seal.getEpoch(); start < current.epoch.getEpoch(); start += PAGE_EPOCH_COUNT) {
            long end = Math.min(start + PAGE_EPOCH_COUNT, current.epoch.getEpoch());
            Iterator<Entry> entries = log.storage()
                    .getEntries(Epoch.create(start), Epoch.create(end))
                    .iterator();
            while (entries.hasNext()) {
                replay.applyEntry(entries.next());
            }
        }
        replay.skipToEpoch(current.epoch);
    }

    private void applyEntry(Entry entry) throws IOException {
        skipToEpoch(Epoch.create(entry.epoch.getEpoch() - 1));
        Transformation.Result result = entry.transform.execute(metadata);
        if (!result.isSuccess()) {
            throw new IOException("Cannot replay epoch " + entry.epoch.getEpoch() + ": " + result.rejected().reason);
        }
        publishMetadata(result.success().metadata, false);
    }

    /** A node that catches up from a snapshot stores that, and has no entries for the epochs that it skips. */
    private void skipToEpoch(Epoch epoch) throws IOException {
        if (metadata.epoch.isBefore(epoch)) {
            ClusterMetadata snapshot =
                    ClusterMetadataService.instance().snapshotManager().getSnapshot(epoch);
            if (snapshot == null) {
                throw new IOException("The node has neither an entry nor a snapshot of epoch " + epoch.getEpoch());
            }
            publishMetadata(snapshot, true);
        }
    }

    private void publishMetadata(ClusterMetadata next, boolean fromSnapshot) {
        listeners.forEach(listener -> listener.notifyPostCommit(metadata, next, fromSnapshot));
        metadata = next;
    }
}
