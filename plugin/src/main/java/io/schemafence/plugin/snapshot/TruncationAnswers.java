package io.schemafence.plugin.snapshot;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.plugin.AnsweredTruncation;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.TruncateResponse;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.OutboundSink;

/**
 * Tells which statement has caused each recent truncation record. A coordinator sends one message to all nodes, and each
 * answers with that message's ID after it has written its record. Thread-safe.
 */
public final class TruncationAnswers implements AutoCloseable {
    /** A manager waits only for truncations of the last minute. */
    private final Cache<ByteString, AnsweredTruncation> answersByTable =
            CacheBuilder.newBuilder().expireAfterWrite(2, TimeUnit.MINUTES).build();

    private final OutboundSink.Filter filter = (message, coordinator, connectionType) -> {
        if (message.payload instanceof TruncateResponse response) {
            recordAnswer(message, response, coordinator);
        }
        return true;
    };

    public TruncationAnswers() {
        MessagingService.instance().outboundSink.add(filter);
    }

    List<AnsweredTruncation> listAnswers() {
        return answersByTable.asMap().values().stream()
                .filter(answer -> !answer.getStatement().isEmpty())
                .toList();
    }

    private void recordAnswer(Message<?> message, TruncateResponse response, InetAddressAndPort coordinator) {
        ColumnFamilyStore store = ColumnFamilyStore.getIfExists(response.keyspace, response.columnFamily);
        if (store != null && response.success) {
            AnsweredTruncation answer = AnsweredTruncation.newBuilder()
                    .setTableId(SchemaConverter.convertId(store.metadata.id))
                    .setTruncatedAtMillis(SystemKeyspace.getTruncatedAt(store.metadata.id))
                    .setStatement(coordinator.getHostAddressAndPort() + "/" + message.id())
                    .build();
            // If concurrent statements find the same record, its cause is unknown.
            answersByTable
                    .asMap()
                    .merge(
                            answer.getTableId(),
                            answer,
                            (earlier, later) -> earlier.getTruncatedAtMillis() == later.getTruncatedAtMillis()
                                    ? later.toBuilder().clearStatement().build()
                                    : later);
        }
    }

    @Override
    public void close() {
        MessagingService.instance().outboundSink.remove(filter);
    }
}
