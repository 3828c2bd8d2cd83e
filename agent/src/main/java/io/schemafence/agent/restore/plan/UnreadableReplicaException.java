package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.protocol.id.HostId;

/**
 * One saved file or manifest of a source node cannot be read. The node's other files are then of no use in {@code
 * ranges}: the unreadable one may hold the only tombstones of their rows.
 */
public final class UnreadableReplicaException extends RuntimeException {
    private final transient HostId hostId;
    private final ImmutableRangeSet<Long> ranges;

    public UnreadableReplicaException(HostId hostId, ImmutableRangeSet<Long> ranges, String fileName, Throwable cause) {
        super(fileName + " of the saved node " + hostId + " is unreadable: " + cause.getMessage(), cause);
        this.hostId = hostId;
        this.ranges = ranges;
    }

    public HostId getHostId() {
        return hostId;
    }

    public ImmutableRangeSet<Long> getRanges() {
        return ranges;
    }
}
