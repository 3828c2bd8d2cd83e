package io.schemafence.manager.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.HedgedCall;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.SchemaLayer;
import io.schemafence.protocol.format.SchemaLayers;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.ApplySchemaChangesResponse;
import io.schemafence.protocol.schema.SchemaChange;
import io.schemafence.protocol.selection.TableDependencies;
import io.schemafence.repository.cql.SchemaScript;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the tables and views that a restore could not create. A node applies the statements of each to a copy of its
 * schema in memory, under the name of a keyspace that does not exist. Only changed definitions are sent. Thread-safe.
 */
final class DefinitionValidator {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(100);
    private static final Duration HEDGE_DELAY_PER_SUBJECT = Duration.ofMillis(10);
    private static final int BATCH_SIZE = 250;
    private static final String KEYSPACE_PREFIX = "schemafence_validation_";
    private static final String VIEW_NAME = "table_view";
    private static final Pattern KEYSPACE_NAME = Pattern.compile(KEYSPACE_PREFIX + "(\\d+)(?:\\.|: )?");

    /** Cassandra names this file if a feature is turned off, which the target of a restore can turn on. */
    private static final String CONFIGURATION_FILE = "cassandra.yaml";

    /** A table, or a view after its base table, with their keyspace. */
    private record Subject(KeyspaceDefinition keyspace, List<TableDefinition> tables) {}

    private record Result(IndexedSchema schema, Map<ByteString, String> rejections) {}

    private final BiFunction<String, ApplySchemaChangesRequest, CompletableFuture<ApplySchemaChangesResponse>> dryRun;

    private volatile Result lastResult = new Result(IndexedSchema.EMPTY, Map.of());

    /** {@code dryRun} sends a request to an endpoint. */
    DefinitionValidator(
            BiFunction<String, ApplySchemaChangesRequest, CompletableFuture<ApplySchemaChangesResponse>> dryRun) {
        this.dryRun = dryRun;
    }

    /** Returns Cassandra's reason for each definition of {@code schema} that it rejects, by table ID. */
    CompletableFuture<Map<ByteString, String>> findRejections(
            EventLoop loop, List<String> endpoints, IndexedSchema schema) {
        Result known = lastResult;
        SchemaLayer delta = schema.computeDelta(known.schema());
        Map<ByteString, String> rejections = new HashMap<>(known.rejections());
        delta.getRemovedTableIdsList().forEach(rejections::remove);
        ListMultimap<Subject, TableDefinition> changed =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        for (TableDefinition table : listAffectedTables(schema, delta)) {
            rejections.remove(table.getId());
            findSubject(schema, table).ifPresent(subject -> changed.put(normalizeSubject(subject), table));
        }
        BiConsumer<Subject, String> listener = (subject, rejection) -> changed.get(subject)
                .forEach(table -> rejections.put(
                        table.getId(),
                        rejection.replace(
                                "in view " + VIEW_NAME, "in view " + table.getKeyspace() + "." + table.getName())));
        CompletableFuture<Void> validation = CompletableFuture.allOf();
        for (List<Subject> batch : Iterables.partition(changed.keySet(), BATCH_SIZE)) {
            validation = validation.thenCompose(unused -> validateBatch(loop, endpoints, batch, listener));
        }
        return validation.thenApply(unused -> {
            Result result = new Result(schema, Map.copyOf(rejections));
            lastResult = result;
            return result.rejections();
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
                        HEDGE_DELAY.plus(HEDGE_DELAY_PER_SUBJECT.multipliedBy(batch.size())),
                        endpoint -> dryRun.apply(endpoint, request.build()))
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

    /** Returns the tables of {@code schema} whose own definition, base table or keyspace {@code delta} changes. */
    private static List<TableDefinition> listAffectedTables(IndexedSchema schema, SchemaLayer delta) {
        Set<ByteString> changedIds = new HashSet<>(delta.getRemovedTableIdsList());
        delta.getSchema().getTablesList().forEach(table -> changedIds.add(table.getId()));
        Set<String> keyspaces = new HashSet<>(delta.getRemovedKeyspacesList());
        delta.getSchema().getKeyspacesList().forEach(keyspace -> keyspaces.add(keyspace.getName()));
        return Streams.concat(
                        delta.getSchema().getTablesList().stream(),
                        schema.listViews().stream()
                                .filter(view ->
                                        changedIds.contains(view.getView().getBaseTableId())),
                        keyspaces.isEmpty()
                                ? Stream.<TableDefinition>empty()
                                : schema.streamTables().filter(table -> keyspaces.contains(table.getKeyspace())))
                .distinct()
                .sorted(SchemaLayers.TABLE_ORDER)
                .toList();
    }

    private static Optional<Subject> findSubject(IndexedSchema schema, TableDefinition table) {
        Optional<TableDefinition> base =
                table.hasView() ? schema.findTable(table.getView().getBaseTableId()) : Optional.empty();
        return schema.findKeyspace(table.getKeyspace())
                .filter(keyspace -> !SystemKeyspaces.contains(keyspace.getName()))
                .map(keyspace -> new Subject(
                        keyspace, base.map(value -> List.of(value, table)).orElse(List.of(table))));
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
