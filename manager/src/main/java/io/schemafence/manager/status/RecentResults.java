package io.schemafence.manager.status;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.schemafence.manager.status.SystemStatus.Problem;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.MissingNode;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * What the newest backups and recovery points lack although they can be restorable. These problems follow from the
 * results, so they appear whatever their cause is.
 *
 * @param backups the newest committed backups, newest first
 * @param points the newest recovery points, newest first
 * @param currentBackups the newest usable backup of the cluster, and that of each schedule, newest first
 * @param manifests the readable root manifests of {@code currentBackups}, and of the newest backup and point if those lack a node
 */
record RecentResults(
        List<BackupEntry> backups,
        List<BackupEntry> points,
        List<BackupEntry> currentBackups,
        Map<BackupId, RootManifest> manifests) {
    static final RecentResults NONE = new RecentResults(List.of(), List.of(), List.of(), Map.of());

    /** A restart can make a node miss one backup or point. */
    private static final int RESULT_COUNT = 2;

    private static final Duration MAX_POINT_AGE = Duration.ofMinutes(5);
    private static final Comparator<BackupEntry> START_ORDER =
            Comparator.comparing(entry -> entry.start().time());

    static RecentResults readResults(
            ObjectStore store, CatalogState state, Function<BlobReference, RootManifest> manifestReader) {
        BackupHistory history = new BackupHistory(state);
        List<BackupEntry> backups = history.listNewestFirst().stream()
                .filter(BackupEntry::isCommitted)
                .limit(RESULT_COUNT)
                .toList();
        List<BackupEntry> points =
                ImmutableList.copyOf(Iterables.limit(new RecoveryPoints(store).readNewestFirst(state), RESULT_COUNT));
        List<BackupEntry> currentBackups = Stream.concat(
                        history.findNewestOfCluster(BackupEntry::hasRestorableTables).stream(),
                        history.getScheduledSelections().values().stream()
                                .flatMap(selection -> history.findNewestOfSelection(selection).stream()))
                .distinct()
                .sorted(START_ORDER.reversed())
                .toList();

        Set<BackupEntry> described = new HashSet<>(currentBackups);
        Stream.concat(backups.stream().limit(1), points.stream().limit(1))
                .filter(entry -> !entry.requireResult().missingNodes().isEmpty())
                .forEach(described::add);
        Map<BackupId, RootManifest> manifests = new HashMap<>();
        for (BackupEntry entry : described) {
            try {
                manifests.put(
                        entry.id(), manifestReader.apply(entry.requireResult().rootManifest()));
            } catch (ObjectNotFoundException | CorruptObjectException e) {
                // This is damage of one backup, and no failure of the store.
                LoggerFactory.getLogger(RecentResults.class)
                        .warn("Cannot read the root manifest of {}: {}", entry.id(), e.getMessage());
            }
        }
        return new RecentResults(backups, points, currentBackups, manifests);
    }

    /** Returns the problems of the reachable {@code nodes}. The other members are reported as unreachable. */
    List<Problem> findProblems(List<NodeState> nodes, boolean expectsPoints, Instant now) {
        List<Problem> problems = new ArrayList<>();
        for (NodeState node : nodes) {
            if (node.getReady()) {
                findUnsavedNode(node).ifPresent(problems::add);
            }
            findCorruptFiles(node).ifPresent(problems::add);
        }
        if (nodes.stream().anyMatch(NodeState::getRequiresAuthentication)) {
            findIncompleteRoles().ifPresent(problems::add);
        }
        if (expectsPoints) {
            findOverduePoint(now).ifPresent(problems::add);
        }
        return problems;
    }

    private Optional<Problem> findUnsavedNode(NodeState node) {
        Predicate<BackupEntry> lacksNode =
                entry -> entry.requireResult().getMissingHostIds().contains(HostId.fromBytes(node.getHostId()));
        return Stream.of(backups, points)
                .filter(entries -> !entries.isEmpty() && entries.stream().allMatch(lacksNode))
                .map(entries -> entries.get(0))
                // Points may have been paused or turned off since.
                .filter(entry -> backups.stream()
                        .noneMatch(backup -> START_ORDER.compare(backup, entry) > 0 && !lacksNode.test(backup)))
                .findFirst()
                .map(
                        entry -> new Problem(
                                "node_not_saved",
                                "Node " + node.getAddress() + " answers, but the newest "
                                        + entry.id().getKindName() + "s lack it. In "
                                        + entry.id()
                                        + ": "
                                        + findMissingReason(entry, node).orElse("the root manifest is unreadable"),
                                "Check the agent's log, and that it runs with the managers' repository and key file; then run `schemafence backup`"));
    }

    private Optional<String> findMissingReason(BackupEntry entry, NodeState node) {
        return getManifest(entry).getMissingNodesList().stream()
                .filter(missing -> missing.getNode().getHostId().equals(node.getHostId()))
                .map(MissingNode::getReason)
                .findFirst();
    }

    private Optional<Problem> findCorruptFiles(NodeState node) {
        return currentBackups.stream()
                .flatMap(
                        backup -> getManifest(backup).getTableProblemsList().stream()
                                .filter(problem -> problem.getKind() == TableProblem.Kind.CORRUPT_SOURCE_FILE
                                        && problem.getHostId().equals(node.getHostId())
                                        && findNewest(
                                                        currentBackups.stream(),
                                                        problem.getKeyspace(),
                                                        problem.getTable())
                                                .orElse(backup)
                                                .equals(backup))
                                .map(
                                        problem -> new Problem(
                                                "corrupt_source_file",
                                                "Backup " + backup.id() + " lacks the replica of "
                                                        + problem.getKeyspace() + "."
                                                        + problem.getTable() + " on node " + node.getAddress() + ": "
                                                        + problem.getDetail(),
                                                "`schemafence show " + backup.id()
                                                        + "` lists all corrupt files. Run `nodetool scrub` and `nodetool repair --full` for their tables, then `schemafence backup`")))
                .findFirst();
    }

    private Optional<Problem> findIncompleteRoles() {
        return findNewest(Stream.concat(currentBackups.stream(), points.stream()), SystemKeyspaces.AUTH, "roles")
                .filter(entry -> entry.requireResult().rolesIncomplete())
                .map(entry -> new Problem(
                        "roles_not_saved",
                        "The roles and grants of " + entry.id() + " are incomplete, so `restore --roles` refuses it",
                        "See `schemafence show " + entry.id()
                                + "`; give system_auth three replicas and repair it, then run `schemafence backup`"));
    }

    /** Points start after the first backup, so a backup's end also counts. */
    private Optional<Problem> findOverduePoint(Instant now) {
        return Stream.concat(points.stream(), backups.stream())
                .map(entry -> Objects.requireNonNull(entry.end()).time())
                .max(Comparator.naturalOrder())
                .filter(time -> time.plus(MAX_POINT_AGE).isBefore(now))
                .map(time -> new Problem(
                        "point_overdue",
                        "No recovery point has been stored since " + time,
                        "Resolve the other problems, and check `schemafence rate-limit` and the managers' logs"));
    }

    private static Optional<BackupEntry> findNewest(Stream<BackupEntry> entries, String keyspace, String table) {
        return entries.filter(entry -> entry.parameters().selection().matches(keyspace, table))
                .max(START_ORDER);
    }

    private RootManifest getManifest(BackupEntry entry) {
        return manifests.getOrDefault(entry.id(), RootManifest.getDefaultInstance());
    }
}
