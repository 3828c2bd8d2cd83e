package io.schemafence.repository.catalog;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.store.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Relates recovery points to data losses. */
public final class LossPoints {
    /**
     * A loss of every replica of some range of {@code keyspaces}.
     *
     * @param backupId a last backup from before it
     * @param pointId the last point between that backup and the loss
     * @param recorded whether a later backup has reported it, which holds {@code backupId}
     */
    public record Loss(BackupId backupId, @Nullable BackupId pointId, List<String> keyspaces, boolean recorded) {
        public BackupId getNewestSource() {
            return pointId == null ? backupId : pointId;
        }
    }

    private final RecoveryPoints points;
    private final CatalogState state;

    public LossPoints(ObjectStore store, CatalogState state) {
        points = new RecoveryPoints(store);
        this.state = state;
    }

    /** Returns whether {@code pointId} reports a loss that no backup has, so that nothing protects the earlier points yet. */
    public boolean hasUnrecordedLoss(BackupId pointId) {
        return points.findReadablePoint(state, pointId)
                .map(point -> !RecoveryRules.findNewlyLostKeyspaces(
                                state, point.requireResult().losses())
                        .isEmpty())
                .orElse(true);
    }

    /** Returns the unreleased losses without their points, including those of {@code reported} that no backup has recorded. */
    public List<Loss> listLosses(DataLosses reported) {
        List<Loss> losses = new ArrayList<>();
        state.recovery().lostKeyspaces().forEach((id, keyspaces) -> losses.add(new Loss(id, null, keyspaces, true)));
        RecoveryRules.findBackupsToHold(state, reported)
                .forEach((id, keyspaces) -> losses.add(new Loss(id, null, keyspaces, false)));
        return losses;
    }

    /** Returns the losses that the newest point reports and no backup has recorded, with their points. */
    public List<Loss> listUnrecordedLosses() {
        return points.findNewestPoint(state).map(this::listUnrecordedLosses).orElse(List.of());
    }

    private List<Loss> listUnrecordedLosses(BackupEntry point) {
        return listKnownLossesBefore(point, keyspace -> true).stream()
                .filter(loss -> !loss.recorded())
                .toList();
    }

    /** Returns the newest point or, if it reports a loss that no backup has recorded, the last one before that loss. */
    public Optional<BackupEntry> findRecoverySource() {
        return points.findNewestPoint(state)
                .flatMap(newest -> listUnrecordedLosses(newest).stream()
                        .map(loss -> Optional.ofNullable(loss.pointId()))
                        .min(Comparators.emptiesFirst(Comparator.<BackupId>naturalOrder()))
                        .map(oldestId -> oldestId.flatMap(id -> points.findReadablePoint(state, id)))
                        .orElse(Optional.of(newest)));
    }

    /** Returns {@code loss} with its point, if the store has one. */
    public Loss addLastPoint(Loss loss) {
        return state.findBackup(loss.backupId())
                .flatMap(backup -> findLastPoint(backup, loss.keyspaces()))
                .map(point -> new Loss(loss.backupId(), point.id(), loss.keyspaces(), loss.recorded()))
                .orElse(loss);
    }

    /** Returns the newest point whose nodes would have reported any loss in the requested keyspaces. */
    public Optional<BackupEntry> findNewestCheckedPoint(Predicate<String> isRequested) {
        return Streams.stream(points.readNewestFirst(state))
                .filter(point -> !point.requireResult().losses().hasUncheckedKeyspace(isRequested))
                .findFirst();
    }

    /**
     * Returns the unreleased losses through which the newest {@code source} may lack rows of the requested keyspaces.
     * If it is unchecked, a loss that only a later point reports may have preceded it.
     */
    public List<Loss> listLossesBefore(BackupEntry source, Predicate<String> isRequested) {
        List<Loss> losses = listKnownLossesBefore(source, isRequested);
        if (!losses.isEmpty() || !source.requireResult().losses().hasUncheckedKeyspace(isRequested)) {
            return losses;
        }
        return points.findNewestPoint(state).stream()
                .flatMap(point -> listKnownLossesBefore(point, isRequested).stream())
                .filter(loss -> !loss.backupId().equals(source.id()))
                .toList();
    }

    private List<Loss> listKnownLossesBefore(BackupEntry source, Predicate<String> isRequested) {
        return listLosses(source.requireResult().losses()).stream()
                .filter(loss -> loss.keyspaces().stream().anyMatch(isRequested))
                .map(this::addLastPoint)
                .filter(loss -> state.findBackup(loss.backupId())
                        .filter(backup ->
                                backup.start().position() <= source.start().position()
                                        && (followsRecordedLoss(loss, source)
                                                || !getLossIds(backup).containsAll(getLossIds(source))))
                        .isPresent())
                .toList();
    }

    /** A recorded loss also concerns sources without its ID, which leaves the cluster with its node. */
    private static boolean followsRecordedLoss(Loss loss, BackupEntry source) {
        return loss.recorded()
                && !source.id().equals(loss.backupId())
                && !source.id().equals(loss.pointId());
    }

    static Set<String> getLossIds(BackupEntry backup) {
        return backup.requireResult().losses().keyspacesByLossId().keySet();
    }

    /** A node keeps its loss ID, so a binary search finds the first point that reports it. */
    private Optional<BackupEntry> findLastPoint(BackupEntry backup, List<String> keyspaces) {
        List<BackupId> ids = new ArrayList<>(state.pointSeries().stream()
                .filter(series -> state.mayPrecedeLoss(series, backup.id(), keyspaces))
                .flatMap(series -> points.listPoints(series).stream())
                .toList());
        int lowIndex = 0;
        int highIndex = ids.size();
        while (lowIndex < highIndex) {
            int index = (lowIndex + highIndex) >>> 1;
            Optional<BackupEntry> point = points.findReadablePoint(state, ids.get(index));
            if (point.isEmpty()) {
                ids.remove(index);
                highIndex--;
            } else if (precedesLoss(point.get(), backup, keyspaces)) {
                lowIndex = index + 1;
            } else {
                highIndex = index;
            }
        }
        return Lists.reverse(ids.subList(0, lowIndex)).stream()
                .flatMap(id -> points.findReadablePoint(state, id).stream())
                .filter(point -> precedesLoss(point, backup, keyspaces))
                .filter(point -> !point.requireResult().losses().hasUncheckedKeyspace(keyspaces::contains)
                        && !(keyspaces.contains(SystemKeyspaces.AUTH)
                                && point.requireResult().rolesIncomplete()))
                .findFirst();
    }

    /** Once a backup has recorded a loss whose gaps are closed, later points report its ID without keyspaces. */
    private boolean precedesLoss(BackupEntry point, BackupEntry backup, List<String> keyspaces) {
        return !reportsNewLoss(point, backup, keyspaces)
                && state.listBackups().stream()
                        .noneMatch(other -> other.isCommitted()
                                && other.start().position() > backup.start().position()
                                && Objects.requireNonNull(other.end()).position()
                                        <= Objects.requireNonNull(point.end()).position()
                                && reportsNewLoss(other, backup, keyspaces));
    }

    private static boolean reportsNewLoss(BackupEntry source, BackupEntry earlier, List<String> keyspaces) {
        return source.requireResult().losses().keyspacesByLossId().entrySet().stream()
                .anyMatch(loss -> !getLossIds(earlier).contains(loss.getKey())
                        && !Collections.disjoint(loss.getValue(), keyspaces));
    }
}
