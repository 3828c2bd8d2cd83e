package io.schemafence.plugin.metadata;

import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.cql3.QueryOptions;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.statements.SelectStatement;
import org.apache.cassandra.db.ReadCommand;
import org.apache.cassandra.db.ReadResponse;
import org.apache.cassandra.db.partitions.UnfilteredPartitionIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.transport.Dispatcher;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Reads the highest epoch of the metadata log from a majority of the CMS. It asks every member and uses the first
 * answers, whereas Cassandra's range read at QUORUM asks a bare majority and times out if one of them has just died.
 */
final class MajorityEpochRead {
    /** The table's partitioner puts the highest epoch first. */
    private static final String QUERY = SchemaBarrier.SELECT_EPOCH + " LIMIT 1";

    private MajorityEpochRead() {}

    @SuppressWarnings("FutureReturnValueIgnored") // addCallback returns the future whose outcomes it handles.
    static long readHighestEpoch(Set<InetAddressAndPort> members, Duration timeout) throws InterruptedException {
        // A drain waits up to a minute until no request awaits a response, which repeated reads would prevent.
        if (StorageService.instance.isShutdown()) {
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "Cassandra is draining or has drained");
        }
        SelectStatement statement = (SelectStatement) QueryProcessor.prepareInternal(QUERY).statement;
        ReadCommand command = (ReadCommand) statement.getQuery(QueryOptions.DEFAULT, FBUtilities.nowInSeconds());
        BlockingQueue<Optional<ReadResponse>> responses = new LinkedBlockingQueue<>();
        for (InetAddressAndPort member : members) {
            MessagingService.instance()
                    .<ReadCommand, ReadResponse>sendWithResult(
                            command.copy().createMessage(false, Dispatcher.RequestTime.forImmediateExecution()), member)
                    .addCallback(
                            message -> responses.add(Optional.of(message.payload)),
                            failure -> responses.add(Optional.empty()));
        }
        List<Long> epochs = new ArrayList<>();
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (int index = 0; index < members.size(); index++) {
            Optional<ReadResponse> response = responses.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (response != null && response.isPresent()) {
                epochs.add(getHighestEpoch(command, response.get()));
            }
            if (epochs.size() > members.size() / 2) {
                return Collections.max(epochs);
            }
        }
        throw new PluginException(
                CallStatus.Code.UNAVAILABLE,
                "No CMS quorum: " + epochs.size() + " of " + members.size() + " members answered");
    }

    private static long getHighestEpoch(ReadCommand command, ReadResponse response) {
        try (UnfilteredPartitionIterator partitions = response.makeIterator(command)) {
            if (!partitions.hasNext()) {
                return 0;
            }
            try (UnfilteredRowIterator partition = partitions.next()) {
                return ByteBufferUtil.toLong(partition.partitionKey().getKey());
            }
        }
    }
}
