package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.store.ObjectKeys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The part of the catalog's state that decides what a backup may reuse.
 *
 * @param pins by running backup
 * @param memberSince for each member of the cluster, the position from which every commit names it as saved or missing
 * @param partialUploads retained until each node's next committed backup, oldest first
 * @param damagedKeys objects that must not be reused, with the position at which the damage was recorded
 */
public record ReuseState(
        Map<BackupId, Pins> pins,
        Map<HostId, Long> memberSince,
        List<PartialUpload> partialUploads,
        Map<String, Long> damagedKeys) {
    static final ReuseState EMPTY = new ReuseState(Map.of(), Map.of(), List.of(), Map.of());

    public ReuseState {
        pins = Collections.unmodifiableMap(new TreeMap<>(pins));
        memberSince = Collections.unmodifiableMap(new TreeMap<>(memberSince));
        partialUploads = List.copyOf(partialUploads);
        damagedKeys = Collections.unmodifiableMap(new TreeMap<>(damagedKeys));
    }

    /** Returns the nodes, by backup, whose whole prefix cleanup must keep because it is retained or pinned. */
    public Map<BackupId, Set<HostId>> getProtectedUploads() {
        Map<BackupId, Set<HostId>> hostIds = new HashMap<>();
        Stream.concat(partialUploads.stream(), pins.values().stream().flatMap(pin -> pin.partialUploads().stream()))
                .forEach(upload -> hostIds.computeIfAbsent(upload.backupId(), id -> new HashSet<>())
                        .addAll(upload.hostIds()));
        return hostIds;
    }

    Pins getPins(BackupId runningId) {
        Pins result = pins.get(runningId);
        if (result == null) {
            throw new CatalogRefusalException(Refusal.NOT_RUNNING, "Backup " + runningId + " is not running");
        }
        return result;
    }

    Pins selectPins(Collection<BackupEntry> backups, TableSelection selection, Set<SessionId> sessions) {
        List<BackupEntry> candidates = sortNewestFirst(
                backups.stream().filter(BackupEntry::isCommitted).toList());
        List<BackupId> bases = memberSince.keySet().stream()
                .flatMap(hostId -> selectBases(candidates, hostId, selection).stream())
                .map(BackupEntry::id)
                .distinct()
                .toList();
        return new Pins(bases, partialUploads, List.copyOf(sessions));
    }

    ReuseSources getSources(BackupEntry running, List<BackupEntry> pinnedBackups, HostId hostId) {
        List<BackupId> uploads = getPins(running.id()).partialUploads().stream()
                .filter(upload -> upload.containsHost(hostId))
                .map(PartialUpload::backupId)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.reverse(uploads);
        // A point unites the selections of all schedules, so no single backup need cover it.
        List<TableSelection> selections = Stream.concat(
                        Stream.of(running), running.id().isPoint() ? pinnedBackups.stream() : Stream.empty())
                .map(backup -> backup.parameters().selection())
                .distinct()
                .toList();
        return new ReuseSources(
                selectSources(pinnedBackups, selections, hostId).baseBackups(),
                List.copyOf(uploads),
                listDamagedKeys(hostId));
    }

    /** Returns what the next backups of {@code selections} would let one node reuse of {@code newestFirst}. */
    public ReuseSources selectSources(List<BackupEntry> newestFirst, List<TableSelection> selections, HostId hostId) {
        List<BackupEntry> bases = selections.stream()
                .flatMap(selection -> selectBases(newestFirst, hostId, selection).stream())
                .distinct()
                .toList();
        return new ReuseSources(sortNewestFirst(bases), List.of(), listDamagedKeys(hostId));
    }

    private List<String> listDamagedKeys(HostId hostId) {
        String prefix = ObjectKeys.getNodePrefix(hostId);
        return damagedKeys.keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .toList();
    }

    static List<BackupEntry> sortNewestFirst(List<BackupEntry> backups) {
        return backups.stream()
                .sorted(Comparator.comparingLong(backup -> -backup.start().position()))
                .toList();
    }

    /** Returns whether a backup holds every table of {@code selection}. */
    static boolean coversSelection(BackupEntry backup, TableSelection selection) {
        return backup.parameters().selection().isWholeCluster()
                || backup.parameters().selection().equals(selection);
    }

    /** Selects the node's newest backup, and its newest one that covers the selection. */
    private List<BackupEntry> selectBases(List<BackupEntry> newestFirst, HostId hostId, TableSelection selection) {
        List<BackupEntry> bases = new ArrayList<>();
        for (BackupEntry backup : newestFirst) {
            if (!containsHost(backup, hostId)) {
                continue;
            }
            if (coversSelection(backup, selection)) {
                bases.add(backup);
                break;
            }
            if (bases.isEmpty()) {
                bases.add(backup);
            }
        }
        return List.copyOf(bases);
    }

    private boolean containsHost(BackupEntry backup, HostId hostId) {
        return Objects.requireNonNull(backup.end()).position() >= memberSince.getOrDefault(hostId, Long.MAX_VALUE)
                && !backup.requireResult().getMissingHostIds().contains(hostId);
    }
}
