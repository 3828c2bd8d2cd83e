package io.schemafence.plugin.ddl;

import io.schemafence.plugin.metadata.LogCatchUp;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.ApplySchemaChangesResponse;
import io.schemafence.protocol.schema.SchemaChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.cassandra.exceptions.RequestValidationException;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.Epoch;

/** Validates or commits the schema changes of a restore. Thread-safe. */
final class SchemaChanges {
    /** A bulk entry sends the whole metadata to every node, which a few statements do not justify. */
    private static final int MIN_BULK_STATEMENT_COUNT = 8;
    /** After this long a request starts no further change, so that the caller lets the other nodes catch up. */
    private static final Duration MAX_INDIVIDUAL_COMMIT_TIME = Duration.ofSeconds(1);

    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(2);

    private final BulkCommit bulkCommit = new BulkCommit();

    ApplySchemaChangesResponse applyChanges(ApplySchemaChangesRequest request) throws InterruptedException {
        LogCatchUp.awaitEpoch(request.getMinimumEpoch(), CATCH_UP_TIMEOUT);
        ApplySchemaChangesResponse.Builder response = ApplySchemaChangesResponse.newBuilder();
        List<String> rejections =
                request.getDryRun() ? validateChanges(request.getChangesList()) : commitChanges(request, response);
        return response.addAllRejections(rejections).build();
    }

    static void requireCmsMember() {
        if (!ClusterMetadata.current().isCMSMember()) {
            throw new IllegalStateException(
                    "This node is not a CMS member, so it cannot check a precondition atomically");
        }
    }

    private List<String> commitChanges(ApplySchemaChangesRequest request, ApplySchemaChangesResponse.Builder response)
            throws InterruptedException {
        List<SchemaChange> changes = request.getChangesList();
        requireCmsMember();
        try {
            if (changes.stream().mapToInt(SchemaChange::getStatementsCount).sum() >= MIN_BULK_STATEMENT_COUNT
                    && changes.stream().noneMatch(DropLeases::lacksLease)
                    && bulkCommit.tryCommit(
                            changes,
                            Epoch.create(request.getAgreedEpoch()),
                            Set.copyOf(request.getBulkTableIdsList()),
                            response)) {
                return List.of();
            }
        } catch (RequestValidationException e) {
            return List.of(describeRejection(e));
        }
        long startNanos = System.nanoTime();
        for (SchemaChange change : changes) {
            try {
                StatementCommit.commitChange(change);
            } catch (RequestValidationException e) {
                return List.of(ChangeRules.describeRejection(change, e));
            }
            if (System.nanoTime() - startNanos > MAX_INDIVIDUAL_COMMIT_TIME.toNanos()) {
                break;
            }
        }
        return List.of();
    }

    private static List<String> validateChanges(List<SchemaChange> changes) {
        return SchemaDraft.groupByKeyspace(changes).stream()
                .flatMap(keyspaceChanges -> validateKeyspace(keyspaceChanges).stream())
                .toList();
    }

    private static List<String> validateKeyspace(List<SchemaChange> changes) {
        SchemaDraft draft =
                new SchemaDraft(ClusterMetadata.current(), changes.get(0).getKeyspace());
        List<String> rejections = new ArrayList<>();
        for (SchemaChange change : changes) {
            try {
                draft.applyChange(change);
            } catch (RuntimeException | AssertionError e) {
                // Cassandra has no validation message for some definitions that it cannot build.
                rejections.add(ChangeRules.describeRejection(change, e));
                if (change.getTableName().isEmpty()) {
                    // Its tables would be rejected only as a consequence.
                    return rejections;
                }
            }
        }
        try {
            if (draft.isChanged()) {
                draft.buildKeyspace();
            }
        } catch (RequestValidationException e) {
            rejections.add(describeRejection(e));
        }
        return rejections;
    }

    private static String describeRejection(RequestValidationException cause) {
        return "The target rejects the schema: " + cause.getMessage();
    }
}
