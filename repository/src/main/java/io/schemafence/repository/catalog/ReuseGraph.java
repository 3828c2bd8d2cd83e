package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.WriterId;
import java.util.ArrayList;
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
 * <p>The backups that pinned one upload session form a group that is never merged with another. An object has one writer,
 * so its path needs at most one such group, whereas consecutive sessions would join all backups in one.
 *
 * @param groups hyperedges: every two members of a group are adjacent
 */
public record ReuseGraph(List<Group> groups) {
    public ReuseGraph {
        groups = List.copyOf(groups);
    }

    /**
     * A committed backup with what it pinned, the union of such groups around a removed backup, or a session with
     * the backups that may reference its objects.
     *
     * @param uploads partial uploads and upload sessions, by writer. They are separate vertices, because a protected writer does not
     *     reference its own partial uploads and so must not end a search.
     */
    public record Group(List<BackupId> backups, List<WriterId> uploads) {
        public Group {
            backups = backups.stream().distinct().sorted().toList();
            uploads = uploads.stream().distinct().sorted().toList();
        }

        private boolean isSessionGroup() {
            return uploads.size() == 1 && uploads.get(0) instanceof SessionId;
        }

        private Group addBackups(Collection<BackupId> ids) {
            return new Group(Stream.concat(backups.stream(), ids.stream()).toList(), uploads);
        }

        private Group removeVertex(BackupId id) {
            return new Group(
                    backups.stream().filter(other -> !other.equals(id)).toList(),
                    uploads.stream().filter(other -> !other.equals(id)).toList());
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

    /** Merges the groups that share a partial upload, as a search would, so that a node that stays missing costs linear space. */
    ReuseGraph addBackup(BackupId id, Pins pins) {
        Group added = new Group(
                Stream.concat(pins.backups().stream(), Stream.of(id)).toList(),
                pins.partialUploads().stream()
                        .<WriterId>map(PartialUpload::backupId)
                        .toList());
        return mergeGroups(added, group -> group.uploads().stream().anyMatch(added.uploads()::contains))
                .connectSessions(pins.sessions(), List.of(id));
    }

    /** Makes {@code backups} adjacent to each other, to all vertices and to {@code sessions}, which is correct whatever they share. */
    ReuseGraph connectAll(List<BackupId> backups, Collection<SessionId> sessions) {
        return mergeGroups(new Group(backups, List.copyOf(backups)), group -> !group.isSessionGroup())
                .connectSessions(sessions, backups);
    }

    /** Removes the vertices of a backup and keeps their neighbors connected. */
    ReuseGraph removeBackup(BackupId id) {
        Predicate<Group> isMerged = group -> !group.isSessionGroup() && group.containsVertex(id);
        List<BackupId> neighbors = groups.stream()
                .filter(isMerged)
                .flatMap(group -> group.backups().stream())
                .toList();
        return createGraph(mergeGroups(new Group(List.of(), List.of()), isMerged).groups.stream()
                .map(group ->
                        group.containsVertex(id) ? group.addBackups(neighbors).removeVertex(id) : group));
    }

    /** Drops the group of each session that is not in {@code retainedIds}, once another group connects its backups. */
    ReuseGraph pruneSessions(Set<SessionId> retainedIds) {
        List<Group> kept = new ArrayList<>(groups);
        for (Group group : groups) {
            if (group.isSessionGroup()
                    && !retainedIds.containsAll(group.uploads())
                    && (group.backups().size() == 1
                            || kept.stream()
                                    .anyMatch(other -> !other.equals(group)
                                            && other.backups().containsAll(group.backups())))) {
                kept.remove(group);
            }
        }
        return new ReuseGraph(kept);
    }

    private ReuseGraph connectSessions(Collection<SessionId> sessions, List<BackupId> backups) {
        ReuseGraph graph = this;
        for (SessionId session : sessions) {
            Group added = new Group(backups, List.of(session));
            graph = graph.mergeGroups(added, group -> group.uploads().equals(added.uploads()));
        }
        return graph;
    }

    /** Replaces the groups that pass {@code isMerged} with the union of them and {@code added}. */
    private ReuseGraph mergeGroups(Group added, Predicate<Group> isMerged) {
        List<Group> parts = Stream.concat(groups.stream().filter(isMerged), Stream.of(added))
                .toList();
        Group merged = new Group(
                parts.stream().flatMap(group -> group.backups().stream()).toList(),
                parts.stream().flatMap(group -> group.uploads().stream()).toList());
        return createGraph(Stream.concat(groups.stream().filter(isMerged.negate()), Stream.of(merged)));
    }

    private static ReuseGraph createGraph(Stream<Group> groups) {
        return new ReuseGraph(
                groups.filter(group -> group.backups().size() + group.uploads().size() > 1)
                        .toList());
    }
}
