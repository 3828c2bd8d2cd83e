package io.schemafence.repository.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.catalog.HistoryFixture;
import io.schemafence.repository.catalog.OwnershipEvents;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.schema.SchemaStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class OlderTablesTest {
    private final HistoryFixture history = new HistoryFixture();
    private final Map<String, TableId> tableIds = new TreeMap<>(Map.of("orders", createId(1), "items", createId(2)));
    private final Map<String, Long> definitionEpochs = new TreeMap<>();
    private final Map<String, Long> truncations = new TreeMap<>();

    @Test
    void eachTableComesFromTheNewestSourceThatHoldsIt() {
        addBackup();
        BackupId backup = addBackup();
        BackupId point = addPoint("items");
        addPoint("items", "orders");

        assertThat(indexTables(findSources("items", "orders")))
                .isEqualTo(Map.of(point, List.of("shop.orders"), backup, List.of("shop.items")));
    }

    @Test
    void tableThatWasCreatedAgainHasNoEarlierSource() {
        BackupId backup = addBackup();
        tableIds.put("orders", createId(3));

        assertThat(indexTables(findSources("items", "orders"))).isEqualTo(Map.of(backup, List.of("shop.items")));
    }

    @Test
    void tableIsRefusedOnlyIfItsTruncationRecordHasChanged() {
        truncations.putAll(Map.of("items", 5L, "orders", 5L));
        BackupId backup = addBackup();
        truncations.put("orders", 6L);

        OlderTables older = findSources("items", "orders");

        assertThat(indexTables(older)).isEqualTo(Map.of(backup, List.of("shop.items")));
        assertThat(older.refusals()).singleElement().asString().contains("shop.orders", "truncated", backup.value());
    }

    @Test
    void tableThatWasAlteredOrCreatedAgainWithItsIdIsRefused() {
        BackupId backup = addBackup();
        definitionEpochs.put("orders", 8L);

        OlderTables older = findSources("items", "orders");

        assertThat(indexTables(older)).isEqualTo(Map.of(backup, List.of("shop.items")));
        assertThat(older.refusals()).singleElement().asString().contains("shop.orders", "created again");
    }

    @Test
    void formerOwnersTableWithTheSameIdIsNoSource() {
        addBackup();
        history.appendEvent(new OwnershipEvents.RepositoryAdopted(CatalogFixture.CLUSTER));
        addBackup("orders");

        assertThat(findSources("orders").groups()).isEmpty();
    }

    private OlderTables findSources(String... omittedTables) {
        BackupId id = addPoint(omittedTables);
        BackupEntry point = new Sources(history.getStore(), history.getState()).readSource(id);
        RootManifest root =
                RootManifests.read(history.getStore(), point.requireResult().rootManifest());
        return OlderTables.findSources(history.getStore(), history.getState(), point, root, TableSelection.ALL);
    }

    private static Map<BackupId, List<String>> indexTables(OlderTables older) {
        return older.groups().stream()
                .collect(Collectors.toMap(group -> group.source().id(), OlderTables.Group::listNames));
    }

    private BackupId addBackup(String... omittedTables) {
        history.setRoot(createRoot(omittedTables));
        return history.addHourly(Map.of());
    }

    private BackupId addPoint(String... omittedTables) {
        history.setRoot(createRoot(omittedTables));
        return history.addPoint();
    }

    private RootManifest createRoot(String... omittedTables) {
        ClusterSchema.Builder schema = ClusterSchema.newBuilder().setEpoch(7);
        schema.addKeyspacesBuilder().setName("shop");
        tableIds.forEach((name, id) ->
                schema.addTablesBuilder().setKeyspace("shop").setName(name).setId(id.toBytes()));
        RootManifest.Builder root = RootManifest.newBuilder()
                .setSchema(new SchemaStore(history.getStore()).write(BackupId.generate(), schema.build(), null))
                .setHasTruncations(true);
        truncations.forEach((name, millis) -> root.addTruncationsBuilder()
                .setTableId(tableIds.get(name).toBytes())
                .setTruncatedAtMillis(millis));
        for (String name : omittedTables) {
            root.addTableProblemsBuilder()
                    .setTableId(tableIds.get(name).toBytes())
                    .setKeyspace("shop")
                    .setTable(name)
                    .setKind(TableProblem.Kind.OMITTED_FROM_POINT)
                    .setUnchangedSinceEpoch(definitionEpochs.getOrDefault(name, 7L))
                    .setPreventsRestore(true);
        }
        return root.build();
    }

    private static TableId createId(int number) {
        return new TableId(new UUID(0, number));
    }
}
