package io.schemafence.manager.restore;

import static io.schemafence.manager.restore.plan.TablePlans.filterByAction;

import io.schemafence.manager.operation.ConcurrentTasks;
import io.schemafence.manager.restore.TargetCluster.Members;
import io.schemafence.manager.restore.plan.Findings;
import io.schemafence.manager.restore.plan.RestoreOption;
import io.schemafence.manager.restore.plan.RestorePlanner;
import io.schemafence.manager.restore.plan.RestoreRequest;
import io.schemafence.manager.restore.plan.RestoreSource;
import io.schemafence.manager.restore.plan.RestoreTarget;
import io.schemafence.manager.restore.plan.SchemaChoice;
import io.schemafence.manager.restore.plan.SchemaIndex;
import io.schemafence.manager.restore.plan.SchemaSteps;
import io.schemafence.manager.restore.plan.SourceSelection;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TablePlans;
import io.schemafence.protocol.agent.RestoreEstimate;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.RingNode;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.format.TablePlan.Action;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.schema.SchemaChange;
import io.schemafence.protocol.schema.SchemaDescription;
import io.schemafence.repository.Repository;
import io.schemafence.repository.backup.BackupViews;
import io.schemafence.repository.backup.RootManifests;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.CatalogState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Plans one restore and runs every check. It reads the repository and the target, and changes neither. */
final class RestorePreparation {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);
    private static final int CONCURRENT_VALIDATION_COUNT = 3;

    private final Findings findings = new Findings();
    private final RestoreId id;
    private final RestoreRequest request;
    private final TargetCluster cluster;
    private final BackupReader reader;
    private final CatalogState catalog;
    private final BackupEntry backup;
    private final RootManifest root;
    private final Members members;
    private final SchemaClient schema;

    RestorePreparation(
            RestoreId id, RestoreRequest request, Repository repository, BackupReader reader, TargetCluster cluster)
            throws InterruptedException {
        this.id = id;
        this.request = request;
        this.reader = reader;
        this.cluster = cluster;
        catalog = repository.getCatalog().read();
        backup = findBackup(catalog, request);
        root = RootManifests.read(repository.getStore(), backup.requireResult().rootManifest());
        members = cluster.discoverMembers();
        if (!members.problems().isEmpty()) {
            throw new RestoreRefusedException(members.problems());
        }
        schema = cluster.createSchemaClient(members.endpoints(), RETRY_TIMEOUT);
    }

    /** Plans the restore. Tables that one of {@code runningIds} is filling are refused. */
    PreparedRestore prepareRestore(Set<String> runningIds) throws InterruptedException {
        RestoreSource source = readSource();
        SourceSelection selection = new SourceSelection(source, request, findings);
        SchemaDescription description = schema.describeSchema(selection.getTargetKeyspaceNames());
        if (description.getRangesMoving()) {
            findings.addProblem("A node is joining, leaving or moving; wait until it has finished");
        }
        ClusterSchema targetSchema = description.getSchema();
        RestoreTarget target =
                new RestoreTarget(targetSchema, description.getRingList(), members.cassandraVersions(), runningIds);
        RestorePlan plan = new RestorePlanner(id, request, target, findings).planRestore(source, selection);
        if (findings.getProblems().isEmpty()) {
            validateStatements(plan, new SchemaSteps(id, new SchemaIndex(targetSchema)));
        }
        if (request.schemaFrom() != null && !plan.getSchemaOnly()) {
            reader.checkHeaders(root, selection.getSourceTables(), findings);
        }
        List<RestorePreview.Node> nodes = findings.getProblems().isEmpty() ? checkFreeSpace(plan) : List.of();
        checkTablesAreEmpty(filterByAction(plan, Action.FILL), new Epoch(targetSchema.getEpoch()));
        checkSafetyBackupIsPossible(plan);
        return new PreparedRestore(plan, members.identity(), RestorePreview.describePlan(root, plan, nodes, findings));
    }

    private static BackupEntry findBackup(CatalogState catalog, RestoreRequest request) {
        BackupEntry backup = BackupViews.resolveBackup(catalog, request.backup());
        boolean isDataOnly = backup.requireResult().status() == BackupStatus.DATA_ONLY;
        if (isDataOnly && request.schemaFrom() == null) {
            throw new RestoreRefusedException("Backup " + backup.id() + " is data_only, so it has no proven schema;"
                    + " choose one with --schema-from newest, --schema-from HOST_ID or --schema-from target");
        }
        if (!isDataOnly && request.schemaFrom() != null) {
            throw new RestoreRefusedException(
                    "Backup " + backup.id() + " has a proven schema; --schema-from is only for data_only backups");
        }
        return backup;
    }

    private RestoreSource readSource() throws InterruptedException {
        String choice = request.schemaFrom();
        if (choice == null) {
            return new RestoreSource(backup, root, reader.readProvenSchema(root, request.toSelection()));
        }
        ClusterSchema newest = reader.readNewestSchema(root);
        if (choice.equals(RestoreRequest.NEWEST_SCHEMA)) {
            return new RestoreSource(backup, root, newest);
        }
        List<String> keyspaces = newest.getKeyspacesList().stream()
                .map(KeyspaceDefinition::getName)
                .toList();
        RestoreSource source = new RestoreSource(
                backup,
                root,
                choice.equals(RestoreRequest.TARGET_SCHEMA)
                        ? SchemaChoice.adoptTargetSchema(
                                schema.describeSchema(keyspaces).getSchema(), newest)
                        : reader.readSchemaOfNode(root, HostId.parse(choice)));
        SchemaChoice.checkNoTableIsOmitted(source, newest, request, findings);
        return source;
    }

    /** Lets Cassandra itself find what it would reject: disabled features, missing classes, names that are taken. */
    private void validateStatements(RestorePlan plan, SchemaSteps steps) throws InterruptedException {
        List<SchemaChange> keyspaceChanges = plan.getKeyspacesList().stream()
                .flatMap(keyspace -> steps.createKeyspace(keyspace).stream())
                .toList();
        schema.validateChanges(keyspaceChanges).forEach(findings::addProblem);
        ConcurrentTasks.runForEach(
                TablePlans.splitIntoBatches(plan.getTablesList()), CONCURRENT_VALIDATION_COUNT, batch -> {
                    Set<String> keyspaces = Set.copyOf(TablePlans.getKeyspaceNames(batch));
                    List<SchemaChange> changes = new ArrayList<>();
                    keyspaceChanges.stream()
                            .filter(change -> keyspaces.contains(change.getKeyspace()))
                            .forEach(changes::add);
                    batch.forEach(table -> changes.addAll(steps.listAllChanges(table)));
                    schema.validateChanges(changes).forEach(findings::addProblem);
                });
    }

    private void checkTablesAreEmpty(List<TablePlan> tables, Epoch epoch) throws InterruptedException {
        Set<TableId> nonEmptyIds =
                tables.isEmpty() ? Set.of() : schema.findNonEmptyTables(TablePlans.getTargetIds(tables), epoch);
        tables.stream()
                .map(TablePlan::getTarget)
                .filter(table -> nonEmptyIds.contains(TableId.fromBytes(table.getId())))
                .forEach(table ->
                        findings.addProblem("Table " + TableName.of(table) + " holds data; use --replace or --rename"));
    }

    private void checkSafetyBackupIsPossible(RestorePlan plan) {
        boolean canBackUp = !request.hasOption(RestoreOption.READ_ONLY) && catalog.acceptsCluster(members.identity());
        if (plan.getSafetyBackup()
                && !canBackUp
                && !filterByAction(plan, Action.REPLACE).isEmpty()) {
            findings.addProblem(
                    "--replace first backs up the current tables, which needs write access to a repository that belongs to this cluster;"
                            + " --skip-safety-backup replaces them without a backup");
        }
    }

    private List<RestorePreview.Node> checkFreeSpace(RestorePlan plan) throws InterruptedException {
        Map<HostId, RestoreEstimate> estimates =
                cluster.createDataLoader(id, plan).estimateSizes();
        List<RestorePreview.Node> nodes = new ArrayList<>();
        for (RingNode node : plan.getNodesList()) {
            HostId hostId = HostId.fromBytes(node.getHostId());
            RestoreEstimate estimate = estimates.getOrDefault(hostId, RestoreEstimate.getDefaultInstance());
            long peakBytes = estimate.getRestoredBytes() * 3 / 2;
            if (peakBytes > estimate.getFreeBytes()) {
                findings.addProblem("Node " + node.getAddress() + " needs up to " + peakBytes
                        + " bytes of disk, but has " + estimate.getFreeBytes() + " free");
            }
            nodes.add(new RestorePreview.Node(
                    hostId, node.getAddress(), estimate.getRestoredBytes(), estimate.getFreeBytes()));
        }
        return nodes;
    }
}
