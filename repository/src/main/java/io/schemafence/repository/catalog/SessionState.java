package io.schemafence.repository.catalog;

import com.google.common.collect.Maps;
import io.schemafence.protocol.id.SessionId;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The part of the catalog's state that tracks upload sessions.
 *
 * @param open the pins of each open session
 * @param closed the sessions that cleanup has not finished with, each with the position at which it was last protected
 * @param removed the sessions that cleanup removed most recently, so that their late writes can be deleted
 * @param requested what the log holds without a schedule
 */
public record SessionState(
        Map<SessionId, Pins> open,
        Map<SessionId, Long> closed,
        List<SessionId> removed,
        RequestedSelections requested) {
    static final SessionState EMPTY = new SessionState(Map.of(), Map.of(), List.of(), RequestedSelections.NONE);
    private static final int MAX_REMOVED_COUNT = 2_000;

    public SessionState {
        open = Collections.unmodifiableMap(new TreeMap<>(open));
        closed = Collections.unmodifiableMap(new TreeMap<>(closed));
        removed = List.copyOf(removed);
    }

    /** Returns whether no session was ever opened. */
    public boolean isEmpty() {
        return open.isEmpty() && closed.isEmpty() && removed.isEmpty();
    }

    /** Returns the open session under which agents write: the one with the highest ID. */
    public Optional<SessionId> findNewest() {
        return open.keySet().stream().reduce((older, newer) -> newer);
    }

    /** Returns everything from which a commit with {@code pins} that names {@code referenced} can have taken objects. */
    Pins extendPins(Pins pins, List<SessionId> referenced) {
        if (referenced.isEmpty()) {
            return pins;
        }
        List<Pins> sources = Stream.concat(
                        Stream.of(pins, new Pins(List.of(), List.of(), referenced)), open.values().stream())
                .toList();
        return new Pins(
                sources.stream().flatMap(source -> source.backups().stream()).toList(),
                pins.partialUploads(),
                sources.stream().flatMap(source -> source.sessions().stream()).toList());
    }

    SessionState openSession(SessionId id, Pins pins) {
        Map<SessionId, Pins> nextOpen = new HashMap<>(open);
        nextOpen.put(id, pins);
        return new SessionState(nextOpen, closed, removed, requested);
    }

    SessionState closeSession(SessionId id, long position) {
        Map<SessionId, Long> nextClosed = new HashMap<>(closed);
        nextClosed.put(id, position);
        return new SessionState(Maps.filterKeys(open, other -> !id.equals(other)), nextClosed, removed, requested);
    }

    /** Notes that no cleanup before {@code position} can have examined {@code protectedIds}. */
    SessionState deferCleanup(Set<SessionId> protectedIds, long position) {
        Map<SessionId, Long> nextClosed = new HashMap<>(closed);
        protectedIds.forEach(id -> nextClosed.replace(id, position));
        return new SessionState(open, nextClosed, removed, requested);
    }

    SessionState removeSession(SessionId id) {
        return new SessionState(
                open,
                Maps.filterKeys(closed, other -> !id.equals(other)),
                Stream.concat(removed.stream(), Stream.of(id))
                        .skip(Math.max(0, removed.size() + 1 - MAX_REMOVED_COUNT))
                        .toList(),
                requested);
    }

    SessionState withRequested(RequestedSelections selections) {
        return new SessionState(open, closed, removed, selections);
    }
}
