package io.schemafence.plugin.ddl;

import com.google.protobuf.ByteString;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.schema.ApplySchemaChangesResponse;
import io.schemafence.protocol.schema.SchemaChange;
import java.util.List;
import java.util.Set;
import org.apache.cassandra.schema.Keyspaces;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.SchemaTransformation;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.tcm.Transformation;
import org.apache.cassandra.tcm.transformations.AlterSchema;

/**
 * Commits many schema changes as one log entry that holds the whole cluster metadata.
 *
 * <p>This cannot revert a concurrent change. The new metadata is derived from that of epoch {@code n} and carries epoch
 * {@code n + 1}. {@link BulkEntryCommit} appends the entry at that epoch, with a Paxos {@code INSERT IF NOT
 * EXISTS}. So the entry is either the direct successor of the metadata that it was derived from, or is not committed.
 * See journal/bulk-schema-creation.md.
 */
final class BulkCommit {
    private static final int MAX_ATTEMPT_COUNT = 8;

    private final SerializationCheck serializationCheck = new SerializationCheck();

    /**
     * Commits the changes of some or all keyspaces. Returns false if none is known to be committed, and the caller must
     * commit them one by one.
     *
     * @param restoredTableIds the only user tables that the cluster may have; if empty, nothing is committed
     * @param response receives an entry that the manager must pass on
     */
    boolean tryCommit(
            List<SchemaChange> changes,
            Epoch agreedEpoch,
            Set<ByteString> restoredTableIds,
            ApplySchemaChangesResponse.Builder response)
            throws InterruptedException {
        if (restoredTableIds.isEmpty() || hasOtherUserTables(ClusterMetadata.current(), restoredTableIds)) {
            return false;
        }
        // Parsing is the slow part, and needs no lock.
        return commitDrafts(
                SchemaDraft.groupByKeyspace(changes).stream()
                        .map(keyspaceChanges -> SchemaDraft.createDraft(ClusterMetadata.current(), keyspaceChanges))
                        .toList(),
                agreedEpoch,
                restoredTableIds,
                response);
    }

    private synchronized boolean commitDrafts(
            List<SchemaDraft> allDrafts,
            Epoch agreedEpoch,
            Set<ByteString> restoredTableIds,
            ApplySchemaChangesResponse.Builder response)
            throws InterruptedException {
        List<SchemaDraft> drafts = allDrafts;
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            ClusterMetadata base = ClusterMetadataService.instance().log().waitForHighestConsecutive();
            if (hasOtherUserTables(base, restoredTableIds)) {
                return false;
            }
            drafts = drafts.stream()
                    .map(draft -> draft.rebaseOnto(base))
                    .filter(SchemaDraft::isChanged)
                    .toList();
            if (drafts.isEmpty()) {
                return true;
            }
            Keyspaces keyspaces = base.schema.getKeyspaces();
            for (SchemaDraft draft : drafts) {
                keyspaces = keyspaces.withAddedOrUpdated(draft.buildKeyspace());
            }
            Transformation.Result result = new AlterSchema(new FixedSchema(keyspaces)).execute(base);
            if (result.isRejected()
                    || mayAddViewWithItsBase(base, result.success().metadata, agreedEpoch)
                    || !isSafeAsSnapshot(base, result.success().metadata)) {
                return false;
            }
            if (BulkEntryCommit.commitSuccessor(base, result.success().metadata, response)) {
                return true;
            }
            // A smaller entry is built sooner, so it is more likely to fit between two concurrent changes.
            drafts = drafts.subList(0, (drafts.size() + 1) / 2);
        }
        return false;
    }

    private static boolean hasOtherUserTables(ClusterMetadata metadata, Set<ByteString> restoredTableIds) {
        return metadata.schema.getKeyspaces().stream()
                .filter(keyspace -> !SchemaConstants.isSystemKeyspace(keyspace.name))
                .flatMap(keyspace -> keyspace.tables.stream())
                .anyMatch(table -> !restoredTableIds.contains(SchemaConverter.convertId(table.id)));
    }

    /** A lagging node skips the entries before a snapshot, which Accord and range movements must observe. */
    private boolean isSafeAsSnapshot(ClusterMetadata base, ClusterMetadata next) {
        return base.isCMSMember()
                && !base.schema.hasAccordKeyspaces()
                && !next.schema.hasAccordKeyspaces()
                && next.inProgressSequences.isEmpty()
                && !ClusterMetadataService.instance().commitsPaused()
                && serializationCheck.isLossless(next);
    }

    /**
     * Returns whether some node could meet a view and its base table in one step, at which its log follower fails. A
     * node steps from {@code agreedEpoch} or later, and a table's epoch is that of its last change.
     */
    private static boolean mayAddViewWithItsBase(ClusterMetadata base, ClusterMetadata next, Epoch agreedEpoch) {
        return next.schema.getKeyspaces().stream()
                .flatMap(keyspace -> keyspace.views.stream())
                .anyMatch(view -> {
                    TableMetadata baseTable = base.schema.getTableMetadata(view.baseTableId);
                    return view.metadata.epoch.isAfter(agreedEpoch)
                            && (baseTable == null || baseTable.epoch.isAfter(agreedEpoch));
                });
    }

    private record FixedSchema(Keyspaces keyspaces) implements SchemaTransformation {
        @Override
        public Keyspaces apply(ClusterMetadata metadata) {
            return keyspaces;
        }

        @Override
        public boolean compatibleWith(ClusterMetadata metadata) {
            return true;
        }
    }
}
