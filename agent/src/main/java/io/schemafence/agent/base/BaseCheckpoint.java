package io.schemafence.agent.base;

import com.google.protobuf.InvalidProtocolBufferException;
import io.schemafence.agent.reuse.LocalCache;
import io.schemafence.agent.reuse.SegmentCache;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.store.StoreException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link SavedState} across restarts of the agent, as a local node manifest with only a log ID and segments. */
final class BaseCheckpoint {
    private static final Logger LOG = LoggerFactory.getLogger(BaseCheckpoint.class);
    private static final String KEY = "checkpoint";

    private final LocalCache files;
    private final SegmentCache segments;

    BaseCheckpoint(Path directory, SegmentCache segments) {
        this.files = new LocalCache(directory);
        this.segments = segments;
    }

    void writeState(SavedState state) {
        files.putValue(
                KEY,
                NodeManifest.newBuilder()
                        .setCut(LogCut.newBuilder().setLogId(state.logId()))
                        .addAllSegments(state.entries().listReferences())
                        .build()
                        .toByteArray());
    }

    /** Returns the empty state if any segment is lost, because that could have held a part of any base. */
    SavedState readState() {
        try {
            NodeManifest checkpoint =
                    NodeManifest.parseFrom(files.findValue(KEY).orElse(new byte[0]));
            return new SavedState(
                    checkpoint.getCut().getLogId(), segments.readLiveEntries(checkpoint.getSegmentsList()));
        } catch (InvalidProtocolBufferException | StoreException e) {
            LOG.warn("Cannot read the checkpoint of the bases, which are stored again: {}", e.getMessage());
            return SavedState.EMPTY;
        }
    }
}
