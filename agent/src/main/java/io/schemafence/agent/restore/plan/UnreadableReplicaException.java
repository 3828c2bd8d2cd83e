package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.agent.restore.stream.DamagedObjects;
import io.schemafence.protocol.agent.UnreadableRanges;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import java.util.List;
import java.util.Optional;

/**
 * One saved file or manifest of a source node cannot be read. The node's other files are then of no use in {@code
 * ranges}: the unreadable one may hold the only tombstones of their rows.
 */
public final class UnreadableReplicaException extends RuntimeException {
    private final transient HostId hostId;
    private final ImmutableRangeSet<Long> ranges;
    private final transient Optional<String> damagedKey;
    private final transient Optional<ReplicaEntry> entry;
    private transient List<ReplicaEntry> intactEntries = List.of();

    public UnreadableReplicaException(HostId hostId, ImmutableRangeSet<Long> ranges, String fileName, Throwable cause) {
        this(hostId, ranges, fileName, cause, Optional.empty());
    }

    UnreadableReplicaException(
            HostId hostId,
            ImmutableRangeSet<Long> ranges,
            String fileName,
            Throwable cause,
            Optional<ReplicaEntry> entry) {
        super(fileName + " of the saved node " + hostId + " is unreadable: " + cause.getMessage(), cause);
        this.hostId = hostId;
        this.ranges = ranges;
        damagedKey = DamagedObjects.findKey(cause);
        this.entry = entry;
    }

    /** Repeats the failure that the reader of the node has reported, for some of its ranges. */
    UnreadableReplicaException(HostId hostId, ImmutableRangeSet<Long> ranges, UnreadableRanges report) {
        super(report.getReason());
        this.hostId = hostId;
        this.ranges = ranges;
        damagedKey = Optional.of(report.getObjectKey()).filter(key -> !key.isEmpty());
        entry = Optional.empty();
    }

    /** Returns the failure to read the index of a run. {@code intactEntries} are all files of the table but those of such runs. */
    static UnreadableReplicaException forLogRun(
            HostId hostId, ImmutableRangeSet<Long> ranges, Throwable cause, List<ReplicaEntry> intactEntries) {
        var failure = new UnreadableReplicaException(hostId, ranges, "The log", cause);
        failure.intactEntries = intactEntries.stream()
                .map(entry -> entry.markIncomplete("index"))
                .toList();
        return failure;
    }

    /** Returns what remains of the node's table if the failure is that of {@link #forLogRun}, and otherwise nothing. */
    public List<ReplicaEntry> getIntactEntries() {
        return intactEntries;
    }

    /** Returns the same failure in only {@code selected}. */
    public UnreadableReplicaException selectRanges(ImmutableRangeSet<Long> selected) {
        return new UnreadableReplicaException(hostId, ranges.intersection(selected), toMessage());
    }

    /** Returns the unreadable file, unless the failure is that of a manifest or comes from another agent. */
    Optional<ReplicaEntry> findEntry() {
        return entry;
    }

    /** Returns the key of the missing or corrupt object, if one is the cause. */
    public Optional<String> findDamagedKey() {
        return damagedKey;
    }

    public UnreadableRanges toMessage() {
        return UnreadableRanges.newBuilder()
                .addAllRanges(TokenRanges.toRanges(ranges))
                .setReason(String.valueOf(getMessage()))
                .setObjectKey(damagedKey.orElse(""))
                .build();
    }

    public HostId getHostId() {
        return hostId;
    }

    public ImmutableRangeSet<Long> getRanges() {
        return ranges;
    }
}
