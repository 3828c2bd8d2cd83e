package io.schemafence.manager.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.protobuf.ByteString;
import io.schemafence.manager.cluster.AgentClient;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.HedgedCall;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.SchemaChange;
import io.schemafence.protocol.selection.TableDependencies;
import io.schemafence.repository.cql.SchemaScript;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the tables and views that a restore could not create. A node applies the statements of each to a copy of its
 * schema in memory, under the name of a keyspace that does not exist. Only changed definitions are sent. Thread-safe.
 */
final class DefinitionValidator {
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(2);
    private static final int BATCH_SIZE = 250;
    private static final String KEYSPACE_PREFIX = "schemafence_validation_";
    private static final String VIEW_NAME = "table_view";
    private static final Pattern KEYSPACE_NAME = Pattern.compile(KEYSPACE_PREFIX + "(\\d+)(?:\\.|: )?");

    /** Cassandra names this file if a feature is turned off, which the target of a restore can turn on. */
    private static final String CONFIGURATION_FILE = "cassandra.yaml";

    /** A table, or a view after its base table, with their keyspace. */
    private record Subject(KeyspaceDefinition keyspace, List<TableDefinition> tables) {}

    private final AgentClient agents;

    /** The rejection of each subject of the last schema, which is empty if it was accepted. */
    private volatile Map<Subject, String> lastResults = Map.of();

    DefinitionValidator(AgentClient agents) {
        this.agents = agents;
    }

    /** Returns Cassandra's reason for each definition of {@code schema} that it rejects, by table ID. */
    CompletableFuture<Map<ByteString, String>> findRejections(
            EventLoop loop, List<String> endpoints, ClusterSchema schema) {
        Map<Subject, String> known = lastResults;
        Map<Subject, String> results = new HashMap<>();
        ListMultimap<Subject, Subject> changed =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        for (Subject subject : listSubjects(schema)) {
            results.put(subject, known.getOrDefault(subject, ""));
            if (!known.containsKey(subject)) {
                changed.put(normalizeSubject(subject), subject);
            }
        }
        CompletableFuture<Void> validation = CompletableFuture.allOf();
        for (List<Subject> batch : Iterables.partition(changed.keySet(), BATCH_SIZE)) {
            validation = validation.thenCompose(unused -> validateBatch(
                    loop,
                    endpoints,
                    batch,
                    (normalized, rejection) ->
                            changed.get(normalized).forEach(subject -> results.put(subject, rejection))));
        }
        return validation.thenApply(unused -> {
            lastResults = results;
            Map<ByteString, String> rejections = new HashMap<>();
            Maps.filterValues(results, rejection -> !rejection.isEmpty()).forEach((subject, rejection) -> {
                TableDefinition table = subject.tables().get(subject.tables().size() - 1);
                rejections.put(
                        table.getId(),
                        rejection.replace(
                                "in view " + VIEW_NAME, "in view " + table.getKeyspace() + "." + table.getName()));
            });
            return rejections;
        });
    }

    private CompletableFuture<Void> validateBatch(
            EventLoop loop, List<String> endpoints, List<Subject> batch, BiConsumer<Subject, String> listener) {
        ApplySchemaChangesRequest.Builder request =
                ApplySchemaChangesRequest.newBuilder().setDryRun(true);
        for (int index = 0; index < batch.size(); index++) {
            try {
                request.addChanges(createChange(batch.get(index), KEYSPACE_PREFIX + index));
            } catch (RuntimeException e) {
                // A restore would fail in the same way, and the other tables must still be saved.
                listener.accept(batch.get(index), e.toString());
            }
        }
        return HedgedCall.start(
                        loop,
                        endpoints,
                        HEDGE_DELAY,
                        endpoint -> agents.validateSchemaChanges(endpoint, request.build()))
                .thenAccept(response -> response.getRejectionsList().forEach(rejection -> {
                    Matcher name = KEYSPACE_NAME.matcher(rejection);
                    if (name.find() && !rejection.contains(CONFIGURATION_FILE)) {
                        listener.accept(
                                batch.get(Integer.parseInt(name.group(1))),
                                KEYSPACE_NAME
                                        .matcher(rejection.substring(name.end()))
                                        .replaceAll(""));
                    }
                }));
    }

    private static List<Subject> listSubjects(ClusterSchema schema) {
        Map<String, KeyspaceDefinition> keyspaces =
                Maps.uniqueIndex(schema.getKeyspacesList(), KeyspaceDefinition::getName);
        Map<ByteString, TableDefinition> tables = new HashMap<>();
        schema.getTablesList().forEach(table -> tables.put(table.getId(), table));
        List<Subject> subjects = new ArrayList<>();
        for (TableDefinition table : schema.getTablesList()) {
            KeyspaceDefinition keyspace = keyspaces.get(table.getKeyspace());
            TableDefinition base = table.hasView() ? tables.get(table.getView().getBaseTableId()) : null;
            if (keyspace != null && !SystemKeyspaces.contains(table.getKeyspace())) {
                subjects.add(new Subject(keyspace, base == null ? List.of(table) : List.of(base, table)));
            }
        }
        return subjects;
    }

    /** Removes names and IDs, so that equal definitions are validated once, and what depends on the target's installation. */
    private static Subject normalizeSubject(Subject subject) {
        List<TableDefinition> tables = new ArrayList<>();
        for (TableDefinition table : subject.tables()) {
            TableDefinition.Builder normalized =
                    table.toBuilder().clearId().clearKeyspace().clearTriggers().clearFillingRestoreId();
            if (table.hasView()) {
                normalized.getViewBuilder().clearBaseTableId().setBaseTableName("base_table");
            }
            tables.add(normalized
                    .setName(table.hasView() ? VIEW_NAME : "base_table")
                    .build());
        }
        return new Subject(
                TableDependencies.retainUsed(subject.keyspace(), tables).toBuilder()
                        .clearName()
                        .clearOptions()
                        .clearAnnotations()
                        .clearReplication()
                        .putReplication("class", "SimpleStrategy")
                        .build(),
                tables);
    }

    private static SchemaChange createChange(Subject subject, String keyspace) {
        return SchemaChange.newBuilder()
                .setKeyspace(keyspace)
                .addAllStatements(SchemaScript.renderKeyspace(
                        subject.keyspace().toBuilder().setName(keyspace).build(),
                        subject.tables().stream()
                                .map(table ->
                                        table.toBuilder().setKeyspace(keyspace).build())
                                .toList()))
                .build();
    }
}
