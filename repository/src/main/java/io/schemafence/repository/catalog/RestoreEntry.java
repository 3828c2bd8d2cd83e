package io.schemafence.repository.catalog;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.pack.Blobs;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog knows of one restore. A restore runs, ends, and is then released: its manager undoes what it holds on
 * the target, and gives up its lease.
 *
 * @param cluster the target; its nodes are dropped once nothing is left to do there
 * @param lastUpdate the newest record of its progress
 * @param end null while the restore runs
 * @param failure null unless the restore failed or was cancelled
 * @param resumption null once the restore is released
 */
public record RestoreEntry(
        RestoreId id,
        BackupId backupId,
        ClusterIdentity cluster,
        RecordHeader start,
        RecordHeader lastUpdate,
        @Nullable RecordHeader end,
        @Nullable Reason failure,
        RestoreScope scope,
        RestoreProgress progress,
        @Nullable Resumption resumption) {
    /**
     * What only a manager that resumes the restore needs, as compressed messages.
     *
     * @param grants the guard of the restored tables' grants; empty until it is planned
     */
    public record Resumption(ByteString plan, ByteString grants) {}

    public static RestoreEntry createStarted(RestoreEvents.RestoreStarted event, RecordHeader header) {
        return new RestoreEntry(
                event.id(),
                event.backupId(),
                event.cluster(),
                header,
                header,
                null,
                null,
                event.scope(),
                event.progress(),
                new Resumption(event.plan(), ByteString.EMPTY));
    }

    public boolean isRunning() {
        return end == null;
    }

    public boolean isCompleted() {
        return end != null && failure == null;
    }

    public boolean isReleased() {
        return resumption == null;
    }

    /** Refuses if the restore has been released. */
    public Resumption requireResumption() {
        if (resumption == null) {
            throw new CatalogRefusalException(Refusal.NOT_RUNNING, "Another manager has released " + id);
        }
        return resumption;
    }

    public RestorePlan decodePlan() {
        return Blobs.parseMessage(
                "the plan of " + id, requireResumption().plan().toByteArray(), RestorePlan.parser());
    }

    /** Refuses unless the restore is running. */
    public void checkRunning() {
        if (!isRunning()) {
            throw new CatalogRefusalException(Refusal.NOT_RUNNING, "Operation " + id + " is not running");
        }
    }

    public RestoreEntry withUpdate(RecordHeader header, RestoreProgress update, ByteString grants) {
        return new RestoreEntry(
                id,
                backupId,
                cluster,
                start,
                header,
                end,
                failure,
                scope,
                progress.applyUpdate(update),
                resumption == null || grants.isEmpty() ? resumption : new Resumption(resumption.plan(), grants));
    }

    public RestoreEntry withEnd(RecordHeader header, RestoreProgress update, @Nullable Reason reason) {
        RestoreProgress last = progress.applyUpdate(update);
        return new RestoreEntry(
                id,
                backupId,
                cluster,
                start,
                header,
                header,
                reason,
                scope,
                reason == null
                        ? last.withNodes(last.getPendingNodes(), last.datacentersWithoutQuorum())
                        : last.withNodes(List.of(), List.of()),
                resumption);
    }

    public RestoreEntry withRelease() {
        return withPendingNodes(progress.nodes(), progress.datacentersWithoutQuorum());
    }

    /** Returns the entry of a released restore that has still to fill {@code nodes}. */
    public RestoreEntry withPendingNodes(List<RestoreNode> nodes, List<String> datacentersWithoutQuorum) {
        return new RestoreEntry(
                id,
                backupId,
                nodes.isEmpty() ? new ClusterIdentity(cluster.name(), List.of()) : cluster,
                start,
                lastUpdate,
                end,
                failure,
                scope,
                progress.withNodes(nodes, datacentersWithoutQuorum),
                null);
    }
}
