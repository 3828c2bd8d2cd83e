package io.schemafence.manager.status;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.schemafence.manager.backup.RootManifestCache;
import io.schemafence.manager.certificate.CertificateAuthority;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.cluster.ClusterOwnership;
import io.schemafence.manager.cluster.ClusterUnavailableException;
import io.schemafence.manager.cluster.ClusterView;
import io.schemafence.manager.cluster.GrpcAgentClient;
import io.schemafence.manager.continuous.ContinuousStatus;
import io.schemafence.manager.continuous.LogController;
import io.schemafence.manager.continuous.LogPolicies;
import io.schemafence.manager.operation.ManagerLiveness;
import io.schemafence.manager.restore.RestoreHealth;
import io.schemafence.manager.schedule.RetentionService;
import io.schemafence.manager.settings.ManagerSettings;
import io.schemafence.manager.status.SystemStatus.CmsStatus;
import io.schemafence.manager.status.SystemStatus.NodeStatus;
import io.schemafence.manager.status.SystemStatus.Problem;
import io.schemafence.manager.status.SystemStatus.RepositoryStatus;
import io.schemafence.manager.status.SystemStatus.ScheduleStatus;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.TaskState;
import io.schemafence.protocol.task.BackgroundTasks;
import io.schemafence.repository.Repository;
import io.schemafence.repository.backup.RecoveryWindow;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.ClusterMatch;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.WriterAuthorization;
import io.schemafence.repository.repair.RepositoryMonitor;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the facts behind {@code schemafence status}. A part that cannot be reached becomes a problem, not an error. */
public final class StatusService {
    /** Finds what restores have left unfinished. */
    @FunctionalInterface
    public interface RestoreCheck {
        RestoreHealth checkRestores(
                ClusterView view,
                CatalogState state,
                Supplier<CatalogState> stateReader,
                Predicate<RestoreId> runsOnPeer)
                throws InterruptedException;
    }

    /** What could be read from the store before its first failure. */
    private record StoredFacts(
            Optional<CatalogState> state,
            List<ManagerLiveness.ManagerStatus> managers,
            @Nullable RecoveryWindow window,

            RecentResults results,
            StaleTables staleTables) {}

    /** Below Prometheus's default scrape timeout, since the metrics include the status. */
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(7);

    /** With {@link #NODE_TIMEOUT}, below the 30 s for which the command and the web page wait. */
    private static final Duration STORE_TIMEOUT = Duration.ofSeconds(15);

    private final ManagerSettings settings;
    private final Repository repository;
    private final RepositoryMonitor repositoryMonitor;
    private final Cluster cluster;
    private final ClusterOwnership ownership;
    private final GrpcAgentClient agents;
    private final ManagerLiveness liveness;
    private final RestoreCheck restoreCheck;

    private final SavedTableCache savedTables;
    private final BackgroundTasks backgroundTasks;
    private final RetentionService retention;
    private final LogController logController;
    private final RootManifestCache rootManifests;
    private final Clock clock;

    public StatusService(
            ManagerSettings settings,
            Repository repository,
            RepositoryMonitor repositoryMonitor,
            Cluster cluster,
            ClusterOwnership ownership,
            GrpcAgentClient agents,
            ManagerLiveness liveness,
            RestoreCheck restoreCheck,
            BackgroundTasks backgroundTasks,
            RetentionService retention,
            LogController logController,
            RootManifestCache rootManifests,
            Clock clock) {
        this.settings = settings;
        this.repository = repository;
        this.repositoryMonitor = repositoryMonitor;
        this.cluster = cluster;
        this.ownership = ownership;
        this.agents = agents;
        this.liveness = liveness;
        this.restoreCheck = restoreCheck;

        savedTables = new SavedTableCache(repository.getStore());
        this.backgroundTasks = backgroundTasks;
        this.retention = retention;
        this.logController = logController;
        this.rootManifests = rootManifests;
        this.clock = clock;
    }

    /** Returns the status. {@code runsOnPeer} tells whether another manager is running a read-only restore. */
    public SystemStatus getStatus(Predicate<RestoreId> runsOnPeer) throws InterruptedException {
        Instant now = clock.instant();
        StatusProblems problems = new StatusProblems(now);
        TimedStoreCalls storeCalls = new TimedStoreCalls(STORE_TIMEOUT);
        StoredFacts stored = readStoredFacts(storeCalls, problems);
        Optional<CatalogState> state = stored.state();
        CatalogState knownState = state.orElseGet(repository.getCatalog()::getCachedState);
        Optional<ClusterView> view = inspectCluster(problems);
        long keptStagedBytes =
                view.isPresent() ? checkRestores(view.get(), knownState, storeCalls, runsOnPeer, problems) : 0;
        boolean foreign = view.isPresent() && checkOwnership(knownState, view.get(), problems);
        // Another cluster's backups, settings and managers say nothing about this one.
        CatalogState ownState = foreign ? CatalogState.EMPTY : knownState;
        List<ManagerLiveness.ManagerStatus> managers = foreign ? List.of(liveness.getOwnStatus()) : stored.managers();
        if (state.filter(ownership::ownsRepository).isPresent()) {
            checkWritable(storeCalls, problems);
        }
        List<NodeStatus> nodes = view.map(ClusterView::nodes).orElse(List.of()).stream()
                .map(node -> describeNode(node, ownState))
                .toList();
        CmsStatus cms = describeCms(nodes);
        problems.checkAdoptions(ownState.recovery());
        // A cluster that replaces the owner must not restore a source from after a loss either.
        problems.checkLosses(knownState.recovery());
        problems.checkNodes(nodes, cms);
        problems.checkManagers(managers);
        List<NodeState> nodeStates = view.map(ClusterView::getStates).orElse(List.of());
        boolean expectsPoints = !ownState.schedulePaused()
                && LogPolicies.findPointPolicy(ownState.managerPolicies()).isPresent();
        if (!foreign) {
            problems.checkResults(stored.results(), nodeStates, expectsPoints);
        }
        StaleTables staleTables = expectsPoints ? stored.staleTables() : StaleTables.NONE;
        problems.checkStaleTables(staleTables);
        List<SystemStatus.TaskStatus> tasks = describeTasks(nodeStates);
        problems.checkTasks(tasks);
        FreeSpaceCheck.findRefusal(problems.getProblems()).ifPresent(problems::addRepositoryFailure);
        problems.checkCertificate(
                "this manager", readCertificateExpiry(settings.agents().tls().certificate()));
        state.filter(current -> !foreign)
                .ifPresent(current -> problems.checkBackups(
                        current, settings.schedules(), settings.backup().deadline()));
        RepositoryStatus repositoryStatus =
                describeRepository(state.map(current -> storeCalls), foreign, knownState, now);
        problems.checkTables(repositoryStatus.outdatedTables());
        // No policy is published before the first backup.
        ContinuousStatus continuous = knownState.owner() == null
                ? new ContinuousStatus(settings.log() != null, 0, List.of())
                : logController.getStatus(ownState);
        problems.checkLogPolicies(LogPolicies.listBlockingManagers(ownState.managerPolicies()));
        problems.checkLogs(continuous.nodes(), nodes);
        problems.checkLogGaps(continuous.nodes());
        problems.checkLateBases(continuous.nodes());
        List<Problem> found = problems.getProblems();
        return new SystemStatus(
                found.isEmpty(),
                found,
                view.map(ClusterView::clusterName).orElse(null),
                nodes,
                cms,
                managers,
                repositoryStatus,
                describeSchedules(ownState, now),
                continuous,
                stored.window(),
                staleTables.names().size(),
                tasks,
                keptStagedBytes);
    }

    private StoredFacts readStoredFacts(TimedStoreCalls storeCalls, StatusProblems problems) {
        Optional<CatalogState> state = Optional.empty();
        RecoveryWindow window = null;
        List<ManagerLiveness.ManagerStatus> managers = List.of();
        RecentResults results = RecentResults.NONE;
        StaleTables staleTables = StaleTables.NONE;
        try {
            ObjectStore store = repository.getStore();
            CatalogState current = storeCalls.runCall(repository.getCatalog()::read);
            state = Optional.of(current);
            managers = storeCalls.runCall(liveness::listManagers);
            if (storeCalls.runCall(() -> ownership.ownsRepository(current))) {
                storeCalls.runCall(() -> retention.findMismatch(current)).ifPresent(problems::addRetentionMismatch);
            }

            repository.getCatalog().checkNoFault();
            problems.checkMetadataCopies(storeCalls.runCall(() -> repositoryMonitor.findDamagedCopies(current)));
            window = storeCalls
                    .runCall(() -> RecoveryWindow.readListing(store, current))
                    .recoveryWindow();
            results = storeCalls.runCall(() -> RecentResults.readResults(store, current, rootManifests::readManifest));
            List<String> omittedNames = window == null ? List.of() : window.omittedTables();
            staleTables = storeCalls.runCall(() -> StaleTables.findTables(
                    omittedNames, new RecoveryPoints(store).readNewestFirst(current), current.listBackups()));
        } catch (StoreException e) {
            problems.addRepositoryFailure(e);
        }
        return new StoredFacts(state, managers, window, results, staleTables);
    }

    private RepositoryStatus describeRepository(
            Optional<TimedStoreCalls> storeCalls, boolean foreign, CatalogState state, Instant now) {
        return tryStoreCall(
                        storeCalls,
                        () -> BackupAges.describeRepository(true, foreign, state, savedTables::lacksTable, now))
                .orElseGet(() -> BackupAges.describeRepository(
                        storeCalls.isPresent(),
                        foreign,
                        state,
                        (backup, glob, allGlobs) -> savedTables.isKnownToLackTable(backup, glob),
                        now));
    }

    /** Returns empty if {@code call}, which only adds detail, fails, or if the store is unreachable and so {@code storeCalls} is empty. */
    private static <T> Optional<T> tryStoreCall(Optional<TimedStoreCalls> storeCalls, Supplier<T> call) {
        try {
            return storeCalls.map(calls -> calls.runCall(call));
        } catch (StoreException e) {
            return Optional.empty();
        }
    }

    /** Returns whether another cluster is known to own the repository. */
    private boolean checkOwnership(CatalogState state, ClusterView view, StatusProblems problems)
            throws InterruptedException {
        ClusterIdentity owner = state.owner();
        if (owner == null) {
            return false;
        }
        ClusterMatch match = ownership.matchView(owner, view);
        boolean isCopy =
                match == ClusterMatch.UNRELATED && view.getStates().stream().anyMatch(NodeState::getHasRestoredCopy);
        WriterAuthorization.findDenial(owner, match).ifPresent(denial -> problems.addOwnershipDenial(denial, isCopy));
        return match != ClusterMatch.SAME && match != ClusterMatch.UNCONFIRMED;
    }

    private void checkWritable(TimedStoreCalls storeCalls, StatusProblems problems) {
        try {
            storeCalls.runCall(() -> {
                repository.checkWritable();
                return true;
            });
        } catch (StoreException e) {
            problems.addRepositoryFailure(e);
        }
    }

    private Optional<ClusterView> inspectCluster(StatusProblems problems) throws InterruptedException {
        ClusterView view;
        try {
            view = cluster.discoverNodes(NODE_TIMEOUT);
        } catch (ClusterUnavailableException e) {
            problems.addClusterFailure(e);
            return Optional.empty();
        }
        problems.checkProtocolVersions(view.getStates());
        problems.checkJavaAgents(view.getStates());
        problems.checkAudits(view.getStates());
        problems.checkReplicas(view.getStates());

        for (ClusterView.Node node : view.nodes()) {
            findCertificateExpiry(node)
                    .ifPresent(expiry -> problems.checkCertificate("agent " + node.endpoint(), expiry));
        }
        return Optional.of(view);
    }

    /** Returns the bytes that the nodes keep for the repetition of a failed restore. */
    private long checkRestores(
            ClusterView view,
            CatalogState state,
            TimedStoreCalls storeCalls,
            Predicate<RestoreId> runsOnPeer,
            StatusProblems problems)
            throws InterruptedException {
        try {
            RestoreHealth health = restoreCheck.checkRestores(
                    view, state, () -> storeCalls.runCall(repository.getCatalog()::read), runsOnPeer);
            problems.checkRestores(health, state);
            return health.keptStagedBytes();
        } catch (RuntimeException e) {
            problems.addRestoreCheckFailure(e);
            return 0;
        }
    }

    /** A connection keeps the certificate of its handshake, so that one counts only if the agent reports none. */
    private Optional<Instant> findCertificateExpiry(ClusterView.Node node) {
        return Optional.ofNullable(node.state())
                .map(NodeState::getAgentCertificateExpiryMillis)
                .filter(millis -> millis > 0)
                .map(Instant::ofEpochMilli)
                .or(() -> agents.findCertificateExpiry(node.endpoint()));
    }

    private static NodeStatus describeNode(ClusterView.Node node, CatalogState state) {
        ClusterMember member = node.member();
        Optional<NodeState> nodeState = Optional.ofNullable(node.state());
        return new NodeStatus(
                node.getHostId().toString(),
                member.getAddress(),
                member.getDatacenter(),
                member.getRack(),
                member.getCmsMember(),
                member.getAlive(),
                nodeState.isPresent(),
                nodeState.filter(NodeState::getReady).isPresent(),
                nodeState.map(NodeState::getEpoch).orElse(null),
                nodeState.map(NodeState::getCassandraVersion).orElse(null),
                nodeState
                        .map(NodeState::getAgentVersion)
                        .map(Strings::emptyToNull)
                        .orElse(null),
                findLastBackupTime(node.getHostId(), state).orElse(null),
                node.error());
    }

    private static Optional<Instant> findLastBackupTime(HostId hostId, CatalogState state) {
        long memberSince = state.reuse().memberSince().getOrDefault(hostId, Long.MAX_VALUE);
        return Lists.reverse(state.listBackups()).stream()
                .filter(backup -> backup.isCommitted()
                        && Objects.requireNonNull(backup.end()).position() >= memberSince)
                .filter(backup -> !backup.requireResult().getMissingHostIds().contains(hostId))
                .findFirst()
                .map(backup -> backup.start().time());
    }

    private List<SystemStatus.TaskStatus> describeTasks(List<NodeState> nodes) {
        return Stream.concat(
                        backgroundTasks.listStates().stream()
                                .map(task -> describeTask("manager " + settings.name(), task)),
                        nodes.stream()
                                .flatMap(node -> node.getAgentTasksList().stream()
                                        .map(task -> describeTask("agent " + node.getAddress(), task))))
                .toList();
    }

    private static SystemStatus.TaskStatus describeTask(String process, TaskState task) {
        return new SystemStatus.TaskStatus(
                process, task.getName(), task.getConsecutiveFailureCount(), Strings.emptyToNull(task.getLastError()));
    }

    private static CmsStatus describeCms(List<NodeStatus> nodes) {
        List<NodeStatus> members = nodes.stream().filter(NodeStatus::cmsMember).toList();
        int aliveCount = (int) members.stream().filter(NodeStatus::alive).count();
        return new CmsStatus(members.size(), aliveCount, aliveCount > members.size() / 2);
    }

    private List<ScheduleStatus> describeSchedules(CatalogState state, Instant now) {
        return settings.schedules().stream()
                .map(schedule -> new ScheduleStatus(
                        schedule.name(),
                        schedule.cron(),
                        schedule.timeZone().getId(),
                        state.schedulePaused(),
                        state.schedulePaused()
                                ? null
                                : schedule.findNextSlotStart(now).orElse(null)))
                .toList();
    }

    private static Instant readCertificateExpiry(Path certificate) {
        try {
            return CertificateAuthority.readCertificate(certificate)
                    .getNotAfter()
                    .toInstant();
        } catch (IOException e) {
            throw new IllegalStateException("Cannot read certificate " + certificate, e);
        }
    }
}
