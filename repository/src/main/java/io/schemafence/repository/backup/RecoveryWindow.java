package io.schemafence.repository.backup;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.PointSeries;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.verify.DamageScanner;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The recovery points of a repository, as {@code status} and {@code list --recovery-window} show them. A point holds the writes that were acknowledged before its time.
 *
 * @param omittedTables the selected tables that the newest point cannot restore
 * @param held whether some points are protected from expiry
 */
public record RecoveryWindow(
        Instant earliest,
        Instant latest,
        String earliestId,
        String latestId,
        int pointCount,
        List<Gap> gaps,
        List<String> omittedTables,
        boolean held) {
    /** Twice the usual time between two points. */
    private static final Duration MAX_POINT_DISTANCE = Duration.ofMinutes(1);

    /** The times of two consecutive points that are more than a minute apart. */
    public record Gap(Instant from, Instant to) {}

    /** One recovery point. It is {@code damaged} if it needs an object that is recorded as missing or corrupt. */
    public record Point(String id, Instant time, boolean damaged) {}

    /** The window, which is null without points, and all of its points, oldest first. */
    public record Listing(@Nullable RecoveryWindow recoveryWindow, List<Point> points) {}

    /** Like {@link #readListing}, and marks the damaged points. That reads their manifests if the catalog has any damage. */
    public static Listing readListingWithDamage(ObjectStore store, Catalog catalog) {
        CatalogState state = catalog.read();
        Listing listing = readListing(store, state);
        Set<BackupId> damagedIds = DamageScanner.findDamagedPoints(store, state);
        if (damagedIds.isEmpty()) {
            return listing;
        }
        // A cleanup may have deleted the objects of a series that expired during the scan.
        CatalogState current = catalog.read();
        List<Point> points = listing.points().stream()
                .map(point -> BackupId.parse(point.id()))
                .map(id -> new Point(
                        id.value(),
                        id.parseTime(),
                        damagedIds.contains(id) && current.findSeriesOfPoint(id).isPresent()))
                .toList();
        return new Listing(listing.recoveryWindow(), points);
    }

    /** Reads the points from the repository alone, and marks none as damaged. */
    public static Listing readListing(ObjectStore store, CatalogState state) {
        RecoveryPoints stored = new RecoveryPoints(store);
        Optional<BackupEntry> newest = stored.findNewestPoint(state);
        List<BackupId> ids = stored.listPoints(state);
        List<Point> points = ids.stream()
                .limit(newest.map(point -> ids.indexOf(point.id()) + 1).orElse(0))
                .map(id -> new Point(id.value(), id.parseTime(), false))
                .toList();
        if (points.isEmpty()) {
            return new Listing(null, points);
        }
        Point first = points.get(0);
        Point last = points.get(points.size() - 1);
        return new Listing(
                new RecoveryWindow(
                        first.time(),
                        last.time(),
                        first.id(),
                        last.id(),
                        points.size(),
                        findGaps(points),
                        readOmittedTables(store, newest.orElseThrow()),
                        state.pointSeries().stream().anyMatch(PointSeries::held)),
                points);
    }

    /** The entry's globs are widened when there are many, so the names come from the root manifest. */
    private static List<String> readOmittedTables(ObjectStore store, BackupEntry point) {
        if (point.isRestorable()) {
            return List.of();
        }
        try {
            return RootManifests.read(store, point.requireResult().rootManifest()).getTableProblemsList().stream()
                    .filter(problem -> problem.getPreventsRestore() && !SystemKeyspaces.contains(problem.getKeyspace()))
                    .map(problem -> problem.getKeyspace() + "." + problem.getTable())
                    .distinct()
                    .sorted()
                    .toList();
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            return List.of(TableSet.ALL_TABLES);
        }
    }

    private static List<Gap> findGaps(List<Point> points) {
        return IntStream.range(1, points.size())
                .mapToObj(index ->
                        new Gap(points.get(index - 1).time(), points.get(index).time()))
                .filter(gap -> Duration.between(gap.from(), gap.to()).compareTo(MAX_POINT_DISTANCE) > 0)
                .toList();
    }
}
