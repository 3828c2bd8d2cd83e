package io.schemafence.manager.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.RingNode;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.schema.SchemaChange;
import io.schemafence.repository.verify.BackupDamage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RestorePlannerTest {
    private static final String ENDED_RESTORE_ID = "restore-20270101T000000Z-000001";
    private static final RestoreId ID = RestoreId.parse("restore-20270108T030000Z-000001");
    private static final BackupId BACKUP_ID = BackupId.parse("20270108T020000Z-000001");
    private static final TableDefinition ORDERS = createTable("orders", 1);
    private static final TableDefinition ITEMS = createTable("items", 2);

    private final RootManifest.Builder root = RootManifest.newBuilder()
            .setCoverage(CoverageLevel.COVERAGE_LEVEL_ALL)
            .addNodes(SavedNode.newBuilder().setNode(createNode(1, "a", 10)).setCassandraVersion("6.0-alpha2"))
            .addNodes(SavedNode.newBuilder().setNode(createNode(2, "b", 20)).setCassandraVersion("6.0-alpha2"));
    private List<RingNode> targetNodes = List.of(createNode(1, "y", 20), createNode(2, "x", 10));
    private ClusterSchema savedSchema = createSchema(ITEMS, ORDERS);
    private boolean isSafetyBackup;
    private Findings findings = new Findings();

    @Test
    void tableThatTheBackupExcludedIsNeitherCreatedNorReplaced() {
        root.addExcludes("shop.items");

        assertThat(planRestore(createRequest(List.of(), Map.of(), RestoreOption.REPLACE), ITEMS)
                        .getTablesList())
                .map(TablePlan::getSourceName)
                .containsExactly("orders");
        planRestore(createRequest(List.of("shop.items"), Map.of()));
        assertThat(findings.getProblems()).singleElement().asString().contains("matches no table");
    }

    @Test
    void viewOfATableThatTheBackupLacksMatchesNoInclude() {
        savedSchema = createSchema(ITEMS, ORDERS, createView(3, "c = 'c'", true));
        root.addIncludes("shop.items");

        planRestore(createRequest(List.of("shop.items", "shop.o*"), Map.of()));

        assertThat(findings.getProblems()).singleElement().asString().contains("shop.o* matches no table");
    }

    @Test
    void keyspaceWhoseTablesTheBackupExcludedMatchesNoInclude() {
        root.addExcludes("shop.items").addExcludes("shop.orders");

        planRestore(createRequest(List.of("shop.*"), Map.of()));

        assertThat(findings.getProblems())
                .as("problems of a glob that matches no saved table")
                .anyMatch(problem -> problem.contains("shop.* matches no table"));
    }

    @Test
    void oneTablesProblemDoesNotStopTheOthers() {
        root.addTableProblemsBuilder()
                .setTableId(ITEMS.getId())
                .setKeyspace("shop")
                .setTable("items")
                .setDetail("is not whole")
                .setPreventsRestore(true);

        planRestore(createRequest(List.of(), Map.of()));
        assertThat(findings.getProblems()).singleElement().asString().contains("shop.items: is not whole");
        planRestore(createRequest(List.of("shop.orders"), Map.of()));
        assertThat(findings.getProblems()).isEmpty();
    }

    @Test
    void ambiguousFilterIsNotNeededForAViewThatTheTargetKeeps() {
        savedSchema = createSchema(ORDERS, createView(3, "c IN ('a', 'b')", false));
        TableDefinition otherView = createView(4, "c = 'c'", true);

        RestorePlan plan = planRestore(createRequest(List.of(), Map.of()), ORDERS, otherView);
        assertThat(findings.getProblems()).isEmpty();
        assertThat(plan.getTables(0).getViewsList()).isEmpty();
        planRestore(createRequest(List.of(), Map.of()), ORDERS);
        assertThat(findings.getProblems()).singleElement().asString().contains("two of its strings");
    }

    @Test
    void replacedViewConfirmsNoSavedFilter() {
        savedSchema = createSchema(ORDERS, createView(3, "c IN ('a', 'b')", false));
        RestoreRequest request = createRequest(List.of(), Map.of(), RestoreOption.REPLACE);

        for (TableDefinition live : List.of(
                createView(3, "c IN ('a', 'b')", true),
                createView(4, "c IN ('a', 'b')", true),
                createView(3, "c IN ('a'', ''b')", true))) {
            planRestore(request, ORDERS, live);
            assertThat(findings.getProblems()).singleElement().asString().contains("two of its strings");
        }
    }

    @Test
    void collidingAndUnusedRenamesAreRefused() {
        planRestore(createRequest(List.of(), Map.of("shop.orders", "shop.items", "shpo", "copy")));

        assertThat(findings.getProblems())
                .hasSize(2)
                .anyMatch(problem -> problem.contains("restored as shop.items"))
                .anyMatch(problem -> problem.contains("shpo"));
        assertThatThrownBy(() -> createRequest(List.of(), Map.of("shop", "shop.copy")))
                .hasMessageContaining("KEYSPACE=KEYSPACE");
    }

    @Test
    void newerCassandraAndAnotherPartitionerAreRefused() {
        root.setPartitioner("RandomPartitioner").getNodesBuilder(0).setCassandraVersion("6.10.1");

        planRestore(createRequest(List.of(), Map.of()));

        assertThat(findings.getProblems())
                .hasSize(2)
                .anyMatch(problem -> problem.contains("6.10.1"))
                .anyMatch(problem -> problem.contains("RandomPartitioner"));
    }

    @Test
    void ownFilesPairsNodesByTokensAndNeedsTheSameRackGrouping() {
        RestoreRequest request = createRequest(List.of(), Map.of(), RestoreOption.OWN_FILES);

        assertThat(planRestore(request).getOnlySourcesMap())
                .containsEntry(new UUID(0, 1).toString(), new UUID(0, 2).toString());
        assertThat(findings.getProblems()).isEmpty();
        targetNodes = List.of(createNode(1, "x", 20), createNode(2, "x", 10));
        planRestore(request);
        assertThat(findings.getProblems()).singleElement().asString().contains("racks");
    }

    @Property(seed = "1")
    void replacementDropsOnlyThePlannedTableId(@ForAll byte plannedId, @ForAll byte currentId) {
        TablePlan plan = planRestore(
                        createRequest(List.of("shop.orders"), Map.of(), RestoreOption.REPLACE),
                        createTable("orders", plannedId))
                .getTables(0);

        assertThat(createSteps(plan.getTarget()).dropReplacedTable(plan)).isEmpty();
        assertThat(createSteps(createTable("orders", currentId)).dropReplacedTable(plan).stream())
                .hasSize(plannedId == currentId ? 1 : 0)
                .allMatch(change -> change.getPrecondition() == SchemaChange.Precondition.SAME_TABLE_ID
                        && change.getTableId().equals(plan.getReplacedId()));
    }

    @Test
    void tableThatAnotherClientCreatedAfterPlanningIsNeverFilled() {
        TablePlan plan =
                planRestore(createRequest(List.of("shop.orders"), Map.of())).getTables(0);

        assertThatThrownBy(() -> createSteps(ORDERS).createTable(plan)).isInstanceOf(TargetChangedException.class);
    }

    @Test
    void completeTableThatAClientHasDroppedIsNotUnmarked() {
        TablePlan plan =
                planRestore(createRequest(List.of("shop.orders"), Map.of())).getTables(0);

        assertThat(createSteps(ITEMS).unmarkTable(plan)).isEmpty();
        assertThat(createSteps(ORDERS).unmarkTable(plan)).isEmpty();
    }

    @Test
    void failedReplacementMarksAClientsTableButNotThatOfALaterRestore() {
        TablePlan plan = planRestore(createRequest(List.of("shop.orders"), Map.of(), RestoreOption.REPLACE), ORDERS)
                .getTables(0);
        TableDefinition undone = ORDERS.toBuilder()
                .setId(RestorePlanner.deriveTargetId(RestoreId.parse(ENDED_RESTORE_ID), TableName.of(ORDERS)))
                .build();

        assertThat(createSteps(createTable("orders", 99)).remarkTable(plan)).isPresent();
        assertThat(createSteps(ORDERS).remarkTable(plan)).isEmpty();
        assertThat(createSteps(undone).remarkTable(plan)).isEmpty();
    }

    @Test
    void fillOfAnAccordTableNeedsAllReplicas() {
        TableDefinition.Builder existing = ORDERS.toBuilder();
        existing.getOptionsBuilder().setTransactionalMode("full");

        assertThat(TablePlans.filterNeedingAllReplicas(
                        planRestore(createRequest(List.of("shop.orders"), Map.of()), existing.build())))
                .hasSize(1);
    }

    @Test
    void tableWithTheMarkOfAnEndedRestoreIsNotFilled() {
        planRestore(
                createRequest(List.of("shop.orders"), Map.of()),
                ORDERS.toBuilder().setFillingRestoreId(ENDED_RESTORE_ID).build());

        assertThat(findings.getProblems()).singleElement().asString().contains(ENDED_RESTORE_ID, "--replace");
    }

    @Test
    void repeatedStartDoesNotReplaceTheTableThatItHasRestored() {
        RestoreRequest request = createRequest(List.of("shop.orders"), Map.of(), RestoreOption.REPLACE);
        TableDefinition restored = planRestore(request, ORDERS).getTables(0).getTarget();

        planRestore(request, restored);
        assertThat(findings.getProblems())
                .singleElement()
                .asString()
                .contains("has already restored table shop.orders");
        planRestore(request, ORDERS.toBuilder().setFillingRestoreId(ID.value()).build());
        assertThat(findings.getProblems()).singleElement().asString().contains("has not finished table shop.orders");
    }

    @Test
    void undoSkipsTheTablesThatWereNeverDroppedUnlessTheyAreNamed() {
        isSafetyBackup = true;
        RestoreRequest undo = createRequest(List.of(), Map.of(), RestoreOption.REPLACE);

        assertThat(planRestore(undo, ORDERS).getTablesList())
                .map(TablePlan::getSourceName)
                .containsExactly("items");
        assertThat(findings.getWarnings()).singleElement().asString().contains("shop.orders");
        assertThat(planRestore(undo, createTable("orders", 99)).getTablesList()).hasSize(2);
        assertThat(planRestore(createRequest(List.of("shop.orders"), Map.of(), RestoreOption.REPLACE), ORDERS)
                        .getTablesList())
                .hasSize(1);
        planRestore(undo, ITEMS, ORDERS);
        assertThat(findings.getProblems()).singleElement().asString().contains("have not been dropped");
    }

    private RestorePlan planRestore(RestoreRequest request, TableDefinition... targetTables) {
        findings = new Findings();
        RestoreSource source = new RestoreSource(
                BACKUP_ID,
                BlobReference.getDefaultInstance(),
                root.build(),
                savedSchema,
                new BackupDamage(),
                isSafetyBackup);
        RestoreTarget target = new RestoreTarget(
                createSchema(targetTables),
                targetNodes,
                Set.of("6.0-alpha2"),
                Set.of(),
                Set.of(ENDED_RESTORE_ID),
                Repetition.NONE);
        return new RestorePlanner(ID, request, target, findings)
                .planRestore(source, new SourceSelection(source, request, findings));
    }

    private static SchemaSteps createSteps(TableDefinition current) {
        return new SchemaSteps(ID, new Epoch(1), new SchemaIndex(createSchema(current)));
    }

    private static RestoreRequest createRequest(
            List<String> includes, Map<String, String> renames, RestoreOption... options) {
        return new RestoreRequest("latest", includes, List.of(), renames, Map.of(), Map.of(), null, Set.of(options), 0);
    }

    private static ClusterSchema createSchema(TableDefinition... tables) {
        return ClusterSchema.newBuilder()
                .addKeyspaces(KeyspaceDefinition.newBuilder().setName("shop"))
                .addAllTables(List.of(tables))
                .build();
    }

    private static TableDefinition createTable(String name, int id) {
        return TableDefinition.newBuilder()
                .setKeyspace("shop")
                .setName(name)
                .setId(new TableId(new UUID(0, id)).toBytes())
                .build();
    }

    private static TableDefinition createView(int id, String filter, boolean isEscaped) {
        TableDefinition.Builder view = createTable("open_orders", id).toBuilder();
        view.getViewBuilder()
                .setBaseTableId(ORDERS.getId())
                .setBaseTableName(ORDERS.getName())
                .setWhereClause(filter)
                .setWhereClauseEscaped(isEscaped);
        return view.build();
    }

    private static RingNode createNode(int id, String rack, long token) {
        return RingNode.newBuilder()
                .setHostId(new HostId(new UUID(0, id)).toBytes())
                .setRack(rack)
                .addTokens(token)
                .build();
    }
}
