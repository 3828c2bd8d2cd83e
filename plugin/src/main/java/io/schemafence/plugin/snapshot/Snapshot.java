package io.schemafence.plugin.snapshot;

import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PinnedEntry;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PluginException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.jspecify.annotations.Nullable;

/** The pins, table definitions and lease of one snapshot attempt. Thread-safe. */
final class Snapshot {
    private final CreateSnapshotRequest request;
    private final CompletableFuture<PinnedSnapshot> result = new CompletableFuture<>();
    private final Map<Long, Pin> pins = new LinkedHashMap<>();
    private final Map<UUID, PinnedDefinition> definitions = new HashMap<>();
    private final List<Runnable> endActions = new ArrayList<>();
    private DistributedSchema cutSchema = DistributedSchema.empty();
    private volatile long renewedAtNanos = System.nanoTime();
    private volatile @Nullable PluginException endReason;

    record PinnedDefinition(KeyspaceMetadata keyspace, TableMetadata table) {}

    Snapshot(CreateSnapshotRequest request) {
        this.request = request;
    }

    CreateSnapshotRequest getRequest() {
        return request;
    }

    /** Returns whether the snapshot renews bases in the background, and belongs to no backup. */
    boolean isRenewal() {
        return request.getCut().getRefreshTableIdsCount() > 0;
    }

    /** A restore builds a view from its base table, so the snapshot has only its size unless the request names it. */
    boolean omitsRows(TableMetadata table) {
        return table.isView() && !request.getSavedViewIdsList().contains(SchemaConverter.convertId(table.id));
    }

    CompletableFuture<PinnedSnapshot> getResult() {
        return result;
    }

    void renewLease() {
        renewedAtNanos = System.nanoTime();
    }

    /** The lease does not run while the snapshot is being created. */
    boolean isLeaseExpired() {
        return result.isDone()
                && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - renewedAtNanos) > request.getLeaseMillis();
    }

    boolean isActive() {
        return endReason == null;
    }

    /** Throws the reason for which the snapshot has ended, if it has. */
    void checkActive() {
        PluginException reason = endReason;
        if (reason != null) {
            throw reason;
        }
    }

    /** Takes over the pins and empties {@code tablePins}, unless it throws. */
    synchronized void addTable(PinnedDefinition definition, List<Pin> tablePins) {
        checkActive();
        definitions.put(definition.table().id.asUUID(), definition);
        tablePins.forEach(pin -> pins.put(pin.handle(), pin));
        tablePins.clear();
    }

    /** Supplies the definitions of the reused tables that are not passed to {@link #addTable}. */
    synchronized void setCutSchema(DistributedSchema schema) {
        checkActive();
        cutSchema = schema;
    }

    /** Runs {@code action} when the snapshot ends, or now if it has ended. */
    synchronized void runAtEnd(Runnable action) {
        if (endReason == null) {
            endActions.add(action);
        } else {
            action.run();
        }
    }

    /** Returns the handles in the order of their table IDs. */
    synchronized List<Long> getHandles() {
        checkActive();
        return pins.values().stream()
                .sorted(Comparator.comparing(pin -> new TableId(pin.tableId().asUUID())))
                .map(Pin::handle)
                .toList();
    }

    synchronized List<PinnedDefinition> getDefinitions() {
        checkActive();
        return List.copyOf(definitions.values());
    }

    synchronized PinnedDefinition getDefinition(UUID tableId) {
        PinnedDefinition pinned = definitions.get(tableId);
        TableMetadata reused = cutSchema.getTableMetadata(org.apache.cassandra.schema.TableId.fromUUID(tableId));
        return requireFound(
                pinned == null && reused != null
                        ? new PinnedDefinition(cutSchema.getKeyspaceMetadata(reused.keyspace), reused)
                        : pinned,
                "table",
                tableId);
    }

    synchronized PinnedEntry describeEntry(long handle) {
        return requireFound(pins.get(handle), "pinned entry", handle).describeEntry();
    }

    synchronized void releaseEntry(long handle) {
        Pin pin = pins.remove(handle);
        if (pin != null) {
            pin.release();
        }
    }

    /** Releases everything. Later calls fail with the first {@code reason}. */
    synchronized void end(PluginException reason) {
        if (endReason == null) {
            endReason = reason;
            pins.values().forEach(Pin::release);
            pins.clear();
            definitions.clear();
            cutSchema = DistributedSchema.empty();
            endActions.forEach(Runnable::run);
            endActions.clear();
            result.complete(PinnedSnapshot.getDefaultInstance());
        }
    }

    void fail(Throwable cause) {
        if (endReason == null) {
            PluginThreads.logFailure("Snapshot " + request.getAttemptId() + " failed", cause);
        }
        end(
                cause instanceof PluginException e
                        ? e
                        : new PluginException(CallStatus.Code.INTERNAL, "The snapshot failed: " + cause, cause));
    }

    private <T> T requireFound(@Nullable T value, String kind, Object key) {
        checkActive();
        if (value == null) {
            throw new PluginException(
                    CallStatus.Code.NOT_FOUND, "Snapshot %s has no %s %s".formatted(request.getAttemptId(), kind, key));
        }
        return value;
    }
}
