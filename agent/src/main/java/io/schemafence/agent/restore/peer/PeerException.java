package io.schemafence.agent.restore.peer;

import java.util.List;

/** Fragments have not arrived intact from a reader. That says nothing about the backup, so the target repeats the work. */
public final class PeerException extends RuntimeException {
    private final transient Peer reader;
    private final transient List<Long> corruptFileIds;

    /** {@code corruptFileIds} name the files that the reader must build again, if any. */
    public PeerException(Peer reader, List<Long> corruptFileIds, String reason) {
        super("Cannot read from the agent at " + reader.endpoint() + ": " + reason);
        this.reader = reader;
        this.corruptFileIds = List.copyOf(corruptFileIds);
    }

    public Peer getReader() {
        return reader;
    }

    public List<Long> getCorruptFileIds() {
        return corruptFileIds;
    }
}
