package io.schemafence.plugin.fill;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.streaming.StreamEvent;
import org.apache.cassandra.streaming.StreamEventHandler;
import org.apache.cassandra.streaming.StreamManager;
import org.apache.cassandra.streaming.StreamResultFuture;
import org.apache.cassandra.streaming.StreamState;

/** Reports the tables that a stream has sent to this node, whenever one of its sessions ends. */
final class StreamCompletionListener implements StreamManager.StreamListener, AutoCloseable {
    private final Consumer<Set<TableId>> consumer;

    private StreamCompletionListener(Consumer<Set<TableId>> consumer) {
        this.consumer = consumer;
    }

    static StreamCompletionListener start(Consumer<Set<TableId>> consumer) {
        StreamCompletionListener listener = new StreamCompletionListener(consumer);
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
                } else if (event instanceof StreamEvent.SessionCompleteEvent) {
                    consumer.accept(tableIds);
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
