package io.schemafence.plugin.base;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.streaming.StreamManager;
import org.apache.cassandra.streaming.StreamResultFuture;
import org.apache.cassandra.utils.FBUtilities;

/** Reads the node's open streams. */
final class IncomingStreams {
    private IncomingStreams() {}

    /** Returns the tables of which an open stream sends files to this node. */
    static Set<TableId> listTableIds() {
        return listOpenStreams().flatMap(IncomingStreams::listReceivedTableIds).collect(Collectors.toSet());
    }

    private static Stream<StreamResultFuture> listOpenStreams() {
        return Stream.of("initiatorStreams", "followerStreams")
                .flatMap(fieldName -> listStreams(fieldName).stream())
                .map(StreamResultFuture.class::cast);
    }

    private static Stream<TableId> listReceivedTableIds(StreamResultFuture stream) {
        return stream.getCurrentState().sessions.stream()
                .flatMap(session -> session.receivingSummaries.stream())
                .map(summary -> summary.tableId);
    }

    /** Cassandra's public accessor converts the progress of every file for JMX. */
    private static Collection<?> listStreams(String fieldName) {
        try {
            return ((Map<?, ?>) FBUtilities.getProtectedField(StreamManager.class, fieldName)
                            .get(StreamManager.instance))
                    .values();
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
