package io.schemafence.plugin.fill;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.streaming.StreamEvent;
import org.apache.cassandra.streaming.StreamEventHandler;
import org.apache.cassandra.streaming.StreamManager;
import org.apache.cassandra.streaming.StreamOperation;
import org.apache.cassandra.streaming.StreamResultFuture;
import org.apache.cassandra.streaming.StreamState;

/** Reports the tables that a stream has sent to this node, whenever one of its sessions ends, and fails the bulk loads that the block rejects. */
final class StreamCompletionListener implements StreamManager.StreamListener, AutoCloseable {
    private final ReplicaWriteBlock writeBlock;

    private StreamCompletionListener(ReplicaWriteBlock writeBlock) {
        this.writeBlock = writeBlock;
    }

    static StreamCompletionListener start(ReplicaWriteBlock writeBlock) {
        StreamCompletionListener listener = new StreamCompletionListener(writeBlock);
        StreamManager.instance.addListener(listener);
        return listener;
    }

    @Override
    public void onRegister(StreamResultFuture stream) {
        Set<TableId> tableIds = ConcurrentHashMap.newKeySet();
        stream.addEventListener(new StreamEventHandler() {
            @Override
            public void handleStreamEvent(StreamEvent event) {
                if (event instanceof StreamEvent.SessionPreparedEvent prepared) {
                    prepared.session.receivingSummaries.forEach(summary -> tableIds.add(summary.tableId));
                    // Other streams carry only what other replicas hold.
                    if (stream.streamOperation == StreamOperation.BULK_LOAD
                            && !tableIds.isEmpty()
                            && !writeBlock.tryStartBulkLoad(stream, tableIds)) {
                        var unused = stream.getSession(
                                        InetAddressAndPort.getByAddress(prepared.session.peer),
                                        prepared.session.sessionIndex)
                                .onError(
                                        new IllegalStateException("A schemafence restore is dropping one of the tables "
                                                + tableIds + ", and its safety backup lacks the streamed rows"));
                    }
                } else if (event instanceof StreamEvent.SessionCompleteEvent && !tableIds.isEmpty()) {
                    writeBlock.handleReceivedStream(stream, tableIds);
                }
            }

            @Override
            public void onSuccess(StreamState state) {
                // Each session has been reported.
            }

            @Override
            public void onFailure(Throwable failure) {
                // Each session has been reported.
            }
        });
    }

    @Override
    public void close() {
        StreamManager.instance.removeListener(this);
    }
}
