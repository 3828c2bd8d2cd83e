package io.schemafence.manager.coverage;

import com.google.common.collect.Streams;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.backup.Sources;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.DataLosses;
import io.schemafence.repository.catalog.DataLosses.Baseline;
import io.schemafence.repository.catalog.LossEvents;
import io.schemafence.repository.catalog.RecordedLoss;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies {@link LossCheck} to a new backup or recovery point and the source before it, and records what was lost. */
public final class LossRecorder {
    private static final Logger LOGGER = LoggerFactory.getLogger(LossRecorder.class);

    /**
     * The result of one comparison.
     *
     * @param losses what the new source stores for its successor
     * @param lost the baselines of the keyspaces in which a range has no intact replica
     */
    public record Report(DataLosses losses, List<Baseline> lost) {}

    private final ObjectStore store;
    private final RecoveryPoints points;
    private final Function<BlobReference, RootManifest> manifestReader;
    private final SchemaStore schemas;

    public LossRecorder(ObjectStore store, Function<BlobReference, RootManifest> manifestReader, SchemaStore schemas) {
        this.store = store;
        points = new RecoveryPoints(store);
        this.manifestReader = manifestReader;
        this.schemas = schemas;
    }

    /**
     * Compares {@code root} with the newest source that starts before {@code endPosition}. Sends no request if every node is saved
     * and reports what it reported to the last backup.
     */
    public Report checkSource(CatalogState state, RootManifest root, long endPosition) {
        Map<HostId, List<String>> idsByHost = LossCheck.listIds(root);
        if (root.getOwnershipCount() == 0 && root.getCoverage() == CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT) {
            // The placements are unknown, so the next source skips this one.
            return new Report(new DataLosses(idsByHost, List.of(), true, List.of(), Map.of()), List.of());
        }
        Predicate<BackupEntry> isComparable = source -> source.start().position() < endPosition && isComparable(source);
        Optional<BackupEntry> backup = state.listBackups().stream()
                .filter(isComparable)
                .max(Comparator.comparingLong(source -> source.start().position()));
        if (isUnchanged(root, idsByHost, backup)) {
            return new Report(new DataLosses(idsByHost, List.of(), false, List.of(), Map.of()), List.of());
        }
        Optional<BackupEntry> point = Streams.stream(points.readNewestFirst(state))
                .filter(isComparable)
                // Format 4 left it to the next backup to record what a point had found.
                .filter(source -> source.requireResult().losses().keyspacesByLossId().values().stream()
                        .allMatch(List::isEmpty))
                .findFirst();
        Optional<BackupEntry> previous =
                Stream.concat(backup.stream(), point.stream()).max(Sources.OLDEST_FIRST);
        return new Comparison(state, root, idsByHost, previous, point).createReport(endPosition);
    }

    /** Appends one record for the losses of {@code report}, unless the catalog has them or no source has their keyspaces. */
    public void recordLosses(Catalog catalog, String actor, Report report) {
        if (!report.lost().isEmpty()) {
            catalog.appendIfPresent(
                    actor,
                    state -> Optional.of(report.lost().stream()
                                    .flatMap(baseline -> listLosses(state, baseline).stream())
                                    .toList())
                            .filter(losses -> !losses.isEmpty())
                            .<CatalogEvent>map(LossEvents.DataLost::new)
                            .filter(event -> !Set.copyOf(state.recovery().losses())
                                    .equals(Set.copyOf(
                                            state.previewEvent(event).recovery().losses()))));
        }
    }

    private List<RecordedLoss> listLosses(CatalogState state, Baseline baseline) {
        BackupHistory history = new BackupHistory(state);
        Optional<BackupEntry> point =
                Optional.ofNullable(baseline.pointId()).flatMap(id -> points.findReadablePoint(state, id));
        Map<List<BackupId>, List<String>> keyspacesBySources = new LinkedHashMap<>();
        for (String keyspace : baseline.keyspaces()) {
            Optional<BackupEntry> holder = point.filter(source -> source.mayRestoreKeyspace(keyspace));
            List<BackupEntry> held = history.listLastBeforeLoss(keyspace, baseline.position());
            for (BackupEntry source : held.isEmpty() ? holder.stream().toList() : held) {
                BackupEntry newest = holder.filter(newer ->
                                newer.start().position() >= source.start().position())
                        .orElse(source);
                keyspacesBySources
                        .computeIfAbsent(List.of(source.id(), newest.id()), ids -> new ArrayList<>())
                        .add(keyspace);
            }
        }
        List<RecordedLoss> losses = new ArrayList<>();
        keyspacesBySources.forEach((ids, keyspaces) -> losses.add(new RecordedLoss(
                ids.get(0),
                ids.get(1).equals(baseline.pointId()) ? ids.get(1) : null,
                baseline.position(),
                keyspaces)));
        return losses;
    }

    /** A source that is unchecked without a baseline cannot tell which source precedes a loss. */
    private static boolean isComparable(BackupEntry source) {
        return source.isCommitted()
                && (!source.requireResult().losses().unchecked()
                        || !source.requireResult().losses().baselines().isEmpty());
    }

    private static boolean isUnchanged(
            RootManifest root, Map<HostId, List<String>> idsByHost, Optional<BackupEntry> backup) {
        DataLosses last = backup.map(entry -> entry.requireResult().losses()).orElse(DataLosses.NONE);
        return root.getMissingNodesCount() == 0
                && root.getNodesList().stream().allMatch(LossCheck::isChecked)
                && (idsByHost.isEmpty()
                        || (last.isComplete()
                                && LossCheck.collectIds(last.idsByHost().values())
                                        .containsAll(LossCheck.collectIds(idsByHost.values()))));
    }

    private static <T> Optional<T> readIfIntact(Supplier<T> reader) {
        try {
            return Optional.of(reader.get());
        } catch (CorruptObjectException | ObjectNotFoundException e) {
            LOGGER.warn("The search for lost data cannot tell which tables were dropped: {}", e.getMessage());
            return Optional.empty();
        }
    }

    /** The comparison of one root manifest with the baseline of each keyspace. */
    private final class Comparison {
        private final CatalogState state;
        private final RootManifest root;
        private final Map<HostId, List<String>> idsByHost;
        private final Optional<BackupEntry> previous;
        private final Optional<BackupEntry> point;
        private final Map<BackupId, Optional<BackupEntry>> sources = new HashMap<>();
        private final Map<BackupId, Optional<RootManifest>> roots = new HashMap<>();
        private final Map<BackupId, Optional<Set<String>>> keyspacesWithDrops = new HashMap<>();

        Comparison(
                CatalogState state,
                RootManifest root,
                Map<HostId, List<String>> idsByHost,
                Optional<BackupEntry> previous,
                Optional<BackupEntry> point) {
            this.state = state;
            this.root = root;
            this.idsByHost = idsByHost;
            this.previous = previous;
            this.point = point;
            previous.ifPresent(source -> sources.put(source.id(), previous));
        }

        Report createReport(long endPosition) {
            List<Baseline> lost = new ArrayList<>();
            List<Baseline> undecided = new ArrayList<>();
            Set<String> unchecked = new TreeSet<>();
            Map<HostId, List<String>> accountedIds = new TreeMap<>(idsByHost);
            // A node that returns must not pass for one with new losses.
            root.getMissingNodesList().stream()
                    .map(node -> HostId.fromBytes(node.getNode().getHostId()))
                    .forEach(hostId -> previous.map(
                                    source -> getLosses(source).idsByHost().get(hostId))
                            .ifPresent(ids -> accountedIds.put(hostId, ids)));
            for (Baseline baseline : listBaselines(endPosition)) {
                LossCheck check = new LossCheck(root, collectKnownIds(baseline), findRoot(baseline.sourceId()));
                Map<RangeIntegrity, List<String>> keyspacesByResult = baseline.keyspaces().stream()
                        .collect(Collectors.groupingBy(
                                keyspace -> check.checkKeyspace(keyspace, name -> hasDroppedTable(baseline, name)),
                                LinkedHashMap::new,
                                Collectors.toList()));
                keyspacesByResult.forEach((result, keyspaces) -> {
                    if (result.lost()) {
                        lost.add(baseline.withKeyspaces(keyspaces));
                    }
                    if (result.undecided()) {
                        // The other ranges of a keyspace do not report its recorded loss again.
                        Map<HostId, List<String>> ids = new TreeMap<>(baseline.idsByHost());
                        ids.putAll(result.lost() ? idsByHost : Map.of());
                        undecided.add(new Baseline(
                                baseline.sourceId(), baseline.position(), baseline.pointId(), ids, keyspaces));
                    }
                    if (result.unchecked()) {
                        unchecked.addAll(keyspaces);
                    }
                });
            }
            return new Report(
                    new DataLosses(accountedIds, undecided, !unchecked.isEmpty(), List.copyOf(unchecked), Map.of()),
                    lost);
        }

        /** Returns the baseline of each present keyspace, and of each that the previous source had or left undecided. */
        private List<Baseline> listBaselines(long endPosition) {
            Set<String> keyspaces = new TreeSet<>(LossCheck.listKeyspaces(root));
            if (previous.isEmpty()) {
                // The first backup is its own baseline.
                BackupId id = BackupId.parse(root.getBackupId());
                return List.of(new Baseline(id, endPosition, null, idsByHost, List.copyOf(keyspaces)));
            }
            BackupEntry source = previous.get();
            findRoot(source.id()).ifPresent(earlier -> keyspaces.addAll(LossCheck.listKeyspaces(earlier)));
            List<Baseline> baselines = new ArrayList<>(getLosses(source).baselines());
            baselines.forEach(baseline -> baseline.keyspaces().forEach(keyspaces::remove));
            keyspaces.stream()
                    .collect(Collectors.groupingBy(
                            keyspace -> Optional.ofNullable(findLastPoint(keyspace)),
                            LinkedHashMap::new,
                            Collectors.toList()))
                    .forEach((pointId, names) -> baselines.add(new Baseline(
                            source.id(),
                            source.start().position(),
                            pointId.orElse(null),
                            getLosses(source).idsByHost(),
                            names)));
            return baselines;
        }

        private @Nullable BackupId findLastPoint(String keyspace) {
            if (point.isEmpty()) {
                return null;
            }
            Optional<Baseline> baseline = getLosses(point.get()).findBaseline(keyspace);
            return baseline.isPresent() ? baseline.get().pointId() : point.get().id();
        }

        /** A source of format 4 or earlier has its IDs only in its root manifest and in {@code keyspacesByLossId}. */
        private Set<String> collectKnownIds(Baseline baseline) {
            Set<String> ids = LossCheck.collectIds(baseline.idsByHost().values());
            findRoot(baseline.sourceId())
                    .ifPresent(earlier -> LossCheck.listIds(earlier).values().forEach(ids::addAll));
            findSource(baseline.sourceId())
                    .ifPresent(source ->
                            ids.addAll(getLosses(source).keyspacesByLossId().keySet()));
            return ids;
        }

        private boolean hasDroppedTable(Baseline baseline, String keyspace) {
            return keyspacesWithDrops
                    .computeIfAbsent(
                            baseline.sourceId(),
                            id -> findRoot(id)
                                    .filter(earlier -> earlier.hasSchema() && root.hasSchema())
                                    .flatMap(earlier -> readIfIntact(() -> listKeyspacesWithDrops(earlier))))
                    .map(keyspaces -> keyspaces.contains(keyspace))
                    .orElse(true);
        }

        private Set<String> listKeyspacesWithDrops(RootManifest earlier) {
            IndexedSchema present = schemas.readIndexed(root.getSchema());
            return schemas.read(earlier.getSchema()).getTablesList().stream()
                    .filter(table ->
                            !table.hasView() && present.findTable(table.getId()).isEmpty())
                    .map(TableDefinition::getKeyspace)
                    .collect(Collectors.toSet());
        }

        private Optional<BackupEntry> findSource(BackupId id) {
            return sources.computeIfAbsent(
                    id, key -> new Sources(store, state).findEntry(id).filter(BackupEntry::isCommitted));
        }

        /** Host IDs and table IDs repeat across clusters, so a former owner's manifest shows nothing. */
        private Optional<RootManifest> findRoot(BackupId id) {
            return roots.computeIfAbsent(
                    id,
                    key -> findSource(id)
                            .filter(source -> !state.precedesOwner(source))
                            .flatMap(source -> readIfIntact(() ->
                                    manifestReader.apply(source.requireResult().rootManifest()))));
        }

        private static DataLosses getLosses(BackupEntry source) {
            return source.requireResult().losses();
        }
    }
}
