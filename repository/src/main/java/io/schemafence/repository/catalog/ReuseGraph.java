package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.WriterId;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Records which backups may share objects.
 *
 * <p>A backup reuses only what it pinned, so the backups that reference one object are connected through pins, by
 * backups that all reference it. If any protected backup references an object of an expired backup, then so does the
 * first protected backup on such a path. Cleanup therefore reads only these nearest ones.
 *
 * @param groups hyperedges: every two members of a group are adjacent
 */
public record ReuseGraph(List<Group> groups) {
    public ReuseGraph {
        groups = List.copyOf(groups);
    }

    /**
     * A committed backup with what it pinned, or the union of such groups around a removed backup.
     *
     * @param uploads partial uploads and upload sessions, by writer. They are separate vertices, because a protected writer does not
     *     reference its own partial uploads and so must not end a search.
     */
    public record Group(List<BackupId> backups, List<WriterId> uploads) {
        public Group {
            backups = backups.stream().distinct().sorted().toList();
            uploads = uploads.stream().distinct().sorted().toList();
        }

        private boolean containsVertex(WriterId id) {
            return backups.contains(id) || uploads.contains(id);
        }
    }

    /**
     * Returns a subset of {@code protectedBackups}. If any protected backup references an object that one of
     * {@code origins} wrote or references, then so does a member of the subset.
     */
    public Set<BackupId> findNearestProtected(Collection<WriterId> origins, Set<BackupId> protectedBackups) {
        Set<BackupId> nearest = new TreeSet<>();
        Set<BackupId> traversedBackups = new HashSet<>();
        Set<WriterId> traversedUploads = new HashSet<>();
        List<Group> unvisited = groups;
        List<Group> reached = List.of(new Group(
                origins.stream()
                        .filter(BackupId.class::isInstance)
                        .map(BackupId.class::cast)
                        .toList(),
                List.copyOf(origins)));
        while (!reached.isEmpty()) {
            for (Group group : reached) {
                group.backups().forEach(id -> (protectedBackups.contains(id) ? nearest : traversedBackups).add(id));
                traversedUploads.addAll(group.uploads());
            }
            Predicate<Group> isAdjacent = group -> group.backups().stream().anyMatch(traversedBackups::contains)
                    || group.uploads().stream().anyMatch(traversedUploads::contains);
            reached = unvisited.stream().filter(isAdjacent).toList();
            unvisited = unvisited.stream().filter(isAdjacent.negate()).toList();
        }
        return nearest;
    }

    /** Merges the groups that share an upload, as a search would, so that a node that stays missing costs linear space. */
    ReuseGraph addBackup(BackupId id, Pins pins) {
        Group added = new Group(
                Stream.concat(pins.backups().stream(), Stream.of(id)).toList(),
                Stream.<WriterId>concat(
                                pins.partialUploads().stream().map(PartialUpload::backupId), pins.sessions().stream())
                        .toList());
        return mergeGroups(
                Stream.concat(groups.stream(), Stream.of(added)).toList(),
                group -> group.equals(added) || group.uploads().stream().anyMatch(added.uploads()::contains),
                vertex -> true);
    }

    /** Makes {@code backups} and all vertices adjacent, which is correct whatever they share. */
    ReuseGraph connectAll(List<BackupId> backups) {
        Group added = new Group(backups, List.copyOf(backups));
        return mergeGroups(Stream.concat(groups.stream(), Stream.of(added)).toList(), group -> true, vertex -> true);
    }

    /** Removes the vertices of a writer and keeps their neighbors connected. */
    ReuseGraph removeWriter(WriterId id) {
        return mergeGroups(groups, group -> group.containsVertex(id), vertex -> !vertex.equals(id));
    }

    private static ReuseGraph mergeGroups(List<Group> groups, Predicate<Group> isMerged, Predicate<WriterId> isKept) {
        Group merged = new Group(
                groups.stream()
                        .filter(isMerged)
                        .flatMap(group -> group.backups().stream())
                        .filter(isKept)
                        .toList(),
                groups.stream()
                        .filter(isMerged)
                        .flatMap(group -> group.uploads().stream())
                        .filter(isKept)
                        .toList());
        Stream<Group> others = groups.stream().filter(isMerged.negate());
        boolean hasEdge = merged.backups().size() + merged.uploads().size() > 1;
        return new ReuseGraph((hasEdge ? Stream.concat(others, Stream.of(merged)) : others).toList());
    }
}
