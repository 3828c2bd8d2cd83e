package io.schemafence.manager.restore;

import static io.schemafence.manager.restore.plan.TablePlans.filterByAction;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.manager.cluster.ClusterView;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.estimate.ReplicaChecks;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.Findings;
import io.schemafence.manager.restore.plan.Repetition;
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
import io.schemafence.manager.restore.schema.GrantClient;
import io.schemafence.manager.restore.schema.GrantMapping;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.manager.restore.schema.StatementValidation;
import io.schemafence.protocol.fill.RestoreProtocol;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.format.TablePlan.Action;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.TruncationRecord;
import io.schemafence.protocol.schema.GrantGuard;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.protocol.schema.SchemaDescription;
import io.schemafence.protocol.schema.TableInspection;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.backup.ResolvedSource;
import io.schemafence.repository.backup.SourceResolver;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.verify.BackupDamage;
import io.schemafence.repository.verify.CopyScanner;
import io.schemafence.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Plans one restore and runs every check. It reads the repository and the target, and changes neither. */
final class RestorePreparation {
    /** Longer than the wait for a node that has just become unreachable. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(45);

    /** {@code restore} may start only if {@code preview} lists no problem. */
    record Result(PreparedRestore restore, RestorePreview preview) {}

    private final Findings findings = new Findings();
    private final List<String> changedPasswords = new ArrayList<>();
    private final Planning planning;
    private final RestoreId id;
    private final RestoreRequest request;
    private final BackupReader reader;
    private final CatalogState catalog;
    private final boolean isOriginalRepository;
    private final CopyScanner copy;
    private final BackupEntry backup;
    private final LaterSources laterSources;
    private final RootManifest root;
    private final TargetNodes nodes;
    private final SchemaClient schema;

    RestorePreparation(
            Planning planning,
            RestoreRequest request,
            RestoreDependencies dependencies,
            CatalogState catalog,
            BackupReader reader)
            throws InterruptedException {
        this.planning = planning;
        id = planning.getId();
        this.request = request;
        this.reader = reader;
        this.catalog = catalog;
        isOriginalRepository = dependencies.catalog().isOriginal(catalog);
        copy = new CopyScanner(dependencies.store(), catalog);
        backup = findBackup(dependencies.store(), catalog, request);
        laterSources = new LaterSources(dependencies.store(), catalog, backup);
        root = RootManifests.read(dependencies.store(), backup.requireResult().rootManifest());
        nodes = dependencies.discoverNodes(RETRY_TIMEOUT);
        schema = new SchemaClient(nodes);
    }

    /** Plans the restore. Tables that a running one of {@code otherRestores} owns are refused. */
    Result prepareRestore(List<RestoreEntry> otherRestores, boolean dryRun) throws InterruptedException {
        checkAgentVersions();
        ClusterView view = nodes.getView();
        RestoreSource source = new SavedViewFilters(nodes, schema, findings).resolveFilters(id, readSource(), request);
        SourceSelection selection = new SourceSelection(source, request, findings);
        planning.enterStep(PlanningView.Step.CHECKING_SCHEMA);
        SchemaDescription description = schema.describeSchema(selection.getTargetKeyspaceNames());
        RestoreTarget target = describeTarget(description, view, otherRestores);
        RestorePlan plan = StagingOptions.addOptions(
                new RestorePlanner(id, request, target, findings).planRestore(source, selection), request, selection);
        Epoch epoch = new Epoch(plan.getEpoch());
        offerCompleteRoles();
        GrantMapping mapping = new GrantMapping(
                plan,
                request.renames(),
                new SchemaIndex(target.schema()),
                table -> wasReplacedBefore(table, otherRestores));
        List<ByteString> authTableIds =
                SavedGrants.listTableIds(source, mapping, request.hasOption(RestoreOption.ROLES));
        ReplicaChecks replicaChecks = new ReplicaChecks(
                nodes, findings, id, plan, root, selection, authTableIds, dryRun, planning::setNodeCounts);
        SavedGrants grantReader = new SavedGrants(nodes, schema, findings, replicaChecks.locateTables());
        CompletableFuture<Grants> savedGrants = grantReader.readGrants(id, source, mapping);
        if (findings.getProblems().isEmpty()) {
            StatementValidation.findRejections(
                            nodes.getLoop(), schema, plan, new SchemaSteps(id, epoch, new SchemaIndex(target.schema())))
                    .forEach(findings::addProblem);
        }
        reader.checkDeletions(root, selection.getSourceTables(), request, findings);
        if (request.schemaFrom() != null && !plan.getSchemaOnly()) {
            reader.checkHeaders(root, selection.getSourceTables(), findings);
        }
        planning.enterStep(PlanningView.Step.CHECKING_NODES);
        ReplicaChecks.Result replicas = replicaChecks.finishChecks();
        plan = addDataPath(plan, replicas);
        checkTablesAreEmpty(
                filterByAction(plan, Action.FILL).stream()
                        .filter(table -> !table.getKeepsImports())
                        .toList(),
                target.repetition(),
                epoch,
                dryRun);
        checkReplacementIsRecorded(plan, view.getIdentity());
        checkSafetyBackupIsPossible(plan, view.getIdentity());
        boolean readOnly = request.hasOption(RestoreOption.READ_ONLY) || !checkMayRecord(view.getIdentity());
        Grants keptGrants = findings.getProblems().isEmpty()
                ? new GrantClient(nodes, schema).readGrants(filterByAction(plan, Action.REPLACE))
                : Grants.getDefaultInstance();
        Grants unrevokedGrants = grantReader.selectUnrevokedGrants(
                id, source, mapping, LoopFutures.awaitResult(nodes.getLoop(), savedGrants), laterSources);
        plan = addGrants(plan, unrevokedGrants, grantReader, source, otherRestores);
        return new Result(
                new PreparedRestore(
                        id,
                        backup.id(),
                        plan,
                        view.getIdentity(),
                        readOnly,
                        !plan.getSchemaOnly()
                                && selection.includesAllTables()
                                && request.renames().isEmpty()
                                // Another cluster's restore of a safety backup is no undo.
                                && (!backup.isSafetyBackup() || catalog.acceptsCluster(view.getIdentity())),
                        replicas.nodes().stream()
                                .mapToLong(ReplicaChecks.Node::restoredBytes)
                                .sum(),
                        view.getStates(),
                        findings.getWarnings()),
                RestorePreview.describePlan(root, plan, replicas.nodes(), keptGrants, changedPasswords, findings));
    }

    private RestorePlan addGrants(
            RestorePlan plan,
            Grants savedGrants,
            SavedGrants grantReader,
            RestoreSource source,
            List<RestoreEntry> otherRestores)
            throws InterruptedException {
        if (!request.hasOption(RestoreOption.ROLES)) {
            return plan.toBuilder().setSavedGrants(savedGrants).build();
        }
        Grants savedRoles = grantReader.readRoles(id, source);
        RestorePlan.Builder builder = plan.toBuilder()
                .setSavedGrants(savedGrants.toBuilder()
                        .putAllDatacenterRenames(request.datacenters())
                        .addAllRoles(savedRoles.getRolesList()));
        if (savedRoles.getRolesCount() > 0 && findings.getProblems().isEmpty()) {
            Grants currentRoles = new GrantClient(nodes, schema).readRoles();
            builder.setOtherGuards(addRunningGuards(currentRoles.getGuard(), otherRestores));
            changedPasswords.addAll(SavedGrants.findChangedPasswords(savedRoles, currentRoles));
        }
        if (!changedPasswords.isEmpty()) {
            findings.addWarning(
                    "The backup replaces or deletes the passwords of the existing roles " + changedPasswords);
        }
        return builder.build();
    }

    private RestoreTarget describeTarget(
            SchemaDescription description, ClusterView view, List<RestoreEntry> otherRestores)
            throws InterruptedException {
        return new RestoreTarget(
                description.getSchema(),
                description.getRingList(),
                view.getStates().stream().map(NodeState::getCassandraVersion).collect(toSet()),
                selectIds(otherRestores, RestoreEntry::isRunning),
                selectIds(otherRestores, restore -> !restore.isRunning()),
                findRepetition(otherRestores, description.getSchema(), view));
    }

    private Repetition findRepetition(List<RestoreEntry> otherRestores, ClusterSchema current, ClusterView view)
            throws InterruptedException {
        Set<String> hashes = request.computeEquivalentSha256s(backup.id());
        Set<String> restoreIds = selectIds(
                otherRestores,
                restore -> restore.failure() != null
                        && restore.backupId().equals(backup.id())
                        && hashes.contains(restore.scope().requestSha256()));
        if (request.hasOption(RestoreOption.REPLACE)
                || current.getTablesList().stream()
                        .noneMatch(table -> restoreIds.contains(table.getFillingRestoreId()))) {
            return Repetition.NONE;
        }
        List<TableId> unmarkedIds = current.getTablesList().stream()
                .filter(table -> table.getFillingRestoreId().isEmpty())
                .map(table -> TableId.fromBytes(table.getId()))
                .toList();
        return new Repetition(
                restoreIds,
                view.getStates().stream()
                        .flatMap(state -> state.getTruncationsList().stream())
                        .map(TruncationRecord::getTableId)
                        .collect(toSet()),
                RestoreRecords.readCompletedTables(
                        nodes, unmarkedIds, new Epoch(current.getEpoch()), backup.id(), restoreIds));
    }

    private static RestorePlan addDataPath(RestorePlan plan, ReplicaChecks.Result replicas) {
        RestorePlan.Builder builder = plan.toBuilder()
                .setDownloadBytes(replicas.nodes().stream()
                        .mapToLong(ReplicaChecks.Node::downloadBytes)
                        .sum());
        replicas.shuffle().ifPresent(builder::setShuffle);
        return builder.build();
    }

    private static Set<String> selectIds(List<RestoreEntry> restores, Predicate<RestoreEntry> filter) {
        return restores.stream()
                .filter(filter)
                .map(restore -> restore.id().value())
                .collect(toSet());
    }

    private static boolean wasReplacedBefore(TablePlan table, List<RestoreEntry> restores) {
        return restores.stream()
                .anyMatch(restore -> restore.id().value().equals(table.getPreviousRestoreId())
                        && restore.scope()
                                .mayReplaceTable(TableName.of(table.getTarget()).toString()));
    }

    private void offerCompleteRoles() {
        if (request.hasOption(RestoreOption.ROLES)
                && backup.requireResult().rolesIncomplete()
                && !request.hasOption(RestoreOption.ALLOW_INCOMPLETE)) {
            new BackupHistory(catalog)
                    .findNewestWithCompleteRoles()
                    .ifPresent(complete -> findings.addProblem("The roles of backup " + backup.id()
                            + " are incomplete; the newest backup with complete roles is " + complete.id()
                            + ": run `schemafence restore " + complete.id() + " --include 'system_auth.*' --roles`"));
        }
    }

    private void checkAgentVersions() {
        Set<HostId> incompatible = nodes.getIncompatibleNodes();
        if (!incompatible.isEmpty()) {
            throw new RestoreRefusedException(
                    "The agents or plugins of the nodes " + nodes.describeAddresses(incompatible)
                            + " do not have this manager's restore protocol version " + RestoreProtocol.VERSION
                            + ". Upgrade every manager and agent to one version, and restart each node whose agent cannot replace its plugin");
        }
    }

    private BackupEntry findBackup(ObjectStore store, CatalogState catalog, RestoreRequest request) {
        boolean restoresRoles = request.hasOption(RestoreOption.ROLES);
        TableSet selected = TableSet.of(request.toSelection());
        List<TableSet> tables =
                restoresRoles ? List.of(selected, TableSet.of(SystemKeyspaces.AUTH + ".*")) : List.of(selected);
        ResolvedSource resolved = new SourceResolver(store, catalog)
                .resolveTables(
                        request.backup(),
                        request.toSelection(),
                        restoresRoles,
                        source -> !isOriginalRepository && copy.lacksObjects(source, tables));
        resolved.warnings().forEach(findings::addWarning);
        BackupEntry backup = resolved.source();
        if (!isOriginalRepository
                && !request.hasOption(RestoreOption.ALLOW_INCOMPLETE)
                && copy.lacksObjects(backup, tables)) {
            findings.addProblem("Some objects of " + backup.id()
                    + " have not arrived in this copy of the repository. Wait for them, name 'latest'"
                    + " for the newest whole backup, or restore the objects that are here with --allow-incomplete");
        }
        boolean isDataOnly = backup.requireResult().status() == BackupStatus.DATA_ONLY;
        if (isDataOnly && request.schemaFrom() == null) {
            throw new RestoreRefusedException("Backup " + backup.id() + " is data_only, so it has no proven schema;"
                    + " choose one with --schema-from newest, --schema-from HOST_ID or --schema-from target");
        }
        boolean hasMismatch =
                backup.requireResult().unrestorableTables().reasonsByGlob().containsValue(ReasonCode.HEADER_MISMATCH);
        if (!isDataOnly && !hasMismatch && request.schemaFrom() != null) {
            throw new RestoreRefusedException(
                    "Backup " + backup.id() + " has a proven schema; --schema-from is only for data_only backups");
        }
        return backup;
    }

    private RestoreSource readSource() throws InterruptedException {
        BackupDamage damage = isOriginalRepository ? reader.readDamage(catalog, backup) : copy.readDamage(backup);
        String choice = request.schemaFrom();
        if (choice == null) {
            return new RestoreSource(backup, root, reader.readProvenSchema(root, request.toSelection()), damage);
        }
        ClusterSchema newest = reader.readNewestSchema(root);
        if (choice.equals(RestoreRequest.NEWEST_SCHEMA)) {
            return new RestoreSource(backup, root, newest, damage);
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
                        : reader.readSchemaOfNode(root, HostId.parse(choice)),
                damage);
        SchemaChoice.checkNoTableIsOmitted(source, newest, request, findings);
        if (choice.equals(RestoreRequest.TARGET_SCHEMA)) {
            SchemaChoice.checkFieldNames(source, newest, request, findings);
        }
        return source;
    }

    /** An unreachable replica may have missed a {@code TRUNCATE}. Its counters would be added, and its deletions would hide rows. */
    private void checkTablesAreEmpty(List<TablePlan> tables, Repetition repetition, Epoch epoch, boolean dryRun)
            throws InterruptedException {
        if (tables.isEmpty()) {
            return;
        }
        Map<HostId, TableInspection> answers = schema.inspectTablesToFill(
                TablePlans.getTargetIds(tables),
                epoch,
                dryRun || !findings.getProblems().isEmpty());
        for (String keyspace : TablePlans.getKeyspaceNames(tables)) {
            Set<HostId> unreachable = Sets.difference(nodes.getRing().getReplicas(keyspace), answers.keySet());
            if (!unreachable.isEmpty()) {
                findings.addProblem("The existing tables of keyspace " + keyspace
                        + " may hold data on the unreachable or joining nodes " + nodes.describeAddresses(unreachable)
                        + "; use --replace or --rename, or wait for those nodes");
            }
        }
        Set<ByteString> nonEmptyIds = answers.values().stream()
                .flatMap(answer -> answer.getNonEmptyTableIdsList().stream())
                .collect(toSet());
        Set<ByteString> paxosIds = answers.values().stream()
                .flatMap(answer -> answer.getPaxosTableIdsList().stream())
                .collect(toSet());
        for (TablePlan table : tables) {
            TableName name = TableName.of(table.getTarget());
            if (nonEmptyIds.contains(table.getTarget().getId())
                    && !repetition.restoreIds().contains(table.getPreviousRestoreId())) {
                findings.addProblem("Table " + name + " holds data; use --replace or --rename");
            } else if (paxosIds.contains(table.getTarget().getId()) && !request.hasOption(RestoreOption.SCHEMA_ONLY)) {
                findings.addProblem(
                        "Table " + name
                                + " has had Accord or lightweight transactions, which Cassandra can apply again to the restored rows; use --replace or --rename");
            }
        }
    }

    /** Adds the resources that the running ones of {@code otherRestores} guard to the {@code written} guards. */
    private static GrantGuard addRunningGuards(GrantGuard written, List<RestoreEntry> otherRestores) {
        GrantGuard.Builder guards = written.toBuilder();
        // A running restore may have chosen its timestamp, and not yet written its guard.
        otherRestores.stream()
                .filter(RestoreEntry::isRunning)
                .flatMap(restore ->
                        GrantClient.listResources(restore.decodePlan().getTablesList()).stream())
                .forEach(resource -> guards.putResources(resource, ByteString.EMPTY));
        return guards.build();
    }

    /** Returns false, with a warning, if a record could fork a bucket replica or stop the owner's older managers. */
    private boolean checkMayRecord(ClusterIdentity identity) {
        if (isOriginalRepository || catalog.acceptsCluster(identity)) {
            return true;
        }
        findings.addWarning(
                "The restore runs as with --read-only, because the repository's owner writes to another address or in format 1");
        return false;
    }

    /** Backups learn only from the catalog that a restore has dropped a table. */
    private void checkReplacementIsRecorded(RestorePlan plan, ClusterIdentity identity) {
        if (request.hasOption(RestoreOption.READ_ONLY)
                && catalog.acceptsCluster(identity)
                && !filterByAction(plan, Action.REPLACE).isEmpty()) {
            findings.addProblem(
                    "--read-only cannot replace tables of the cluster that owns the repository, because its backups"
                            + " would omit them; omit --read-only, use --rename, or drop the tables first");
        }
    }

    private void checkSafetyBackupIsPossible(RestorePlan plan, ClusterIdentity identity) {
        if (!plan.getSafetyBackup() || filterByAction(plan, Action.REPLACE).isEmpty()) {
            return;
        }
        if (request.hasOption(RestoreOption.READ_ONLY) || !catalog.acceptsCluster(identity)) {
            findings.addProblem(
                    "--replace first backs up the current tables, which needs write access to a repository that belongs to this cluster;"
                            + " --skip-safety-backup replaces them without a backup");
        }
        BlockedNodes blockedNodes = new BlockedNodes(nodes);
        blockedNodes
                .findProblem(nodes.getAwaitedNodes())
                .ifPresentOrElse(
                        problem -> findings.addProblem(
                                problem + "; reconnect them, or use --rename or --skip-safety-backup"),
                        () -> blockedNodes.findWarning(nodes.getAwaitedNodes()).ifPresent(findings::addWarning));
    }
}
