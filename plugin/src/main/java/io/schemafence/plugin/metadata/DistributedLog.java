package io.schemafence.plugin.metadata;

import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.cassandra.cql3.QueryOptions;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.cql3.statements.SelectStatement;
import org.apache.cassandra.db.ReadCommand;
import org.apache.cassandra.db.ReadQuery;
import org.apache.cassandra.db.ReadResponse;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.partitions.PartitionIterator;
import org.apache.cassandra.db.partitions.UnfilteredPartitionIterators;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.service.ClientState;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.tcm.Transformation;
import org.apache.cassandra.tcm.log.Entry;
import org.apache.cassandra.transport.Dispatcher;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Reads the metadata log of the CMS. Only a Paxos commit writes a row, so each row of any member is a decided entry.
 *
 * <p>Every member is asked, and the first answers are used. Cassandra's read at QUORUM asks a bare majority, and times out
 * if one of them has just died. Its read at SERIAL waits until a majority has applied the epoch of the reader.
 */
final class DistributedLog {
    private static final String TABLE = "system_cluster_metadata.distributed_metadata_log";

    /** The table's partitioner puts the highest epoch first. */
    private static final String SELECT_HIGHEST_EPOCH = "SELECT epoch FROM " + TABLE + " LIMIT 1";

    private static final String SELECT_ENTRY =
            "SELECT entry_id, kind, transformation FROM " + TABLE + " WHERE epoch = ?";

    private DistributedLog() {}

    /** The rows of one member, and the epoch that it had applied when it sent them. */
    private record Answer(UntypedResultSet rows, long appliedEpoch) {}

    /**
     * Returns the highest epoch that a majority of {@code members} has stored or applied, or 0 if none of them has a row. A
     * crash can cost a member rows of the entries that it has applied, and a former member still answers with what it has left.
     */
    static long readHighestEpoch(Set<InetAddressAndPort> members, Duration timeout) throws InterruptedException {
        Predicate<List<Answer>> isMajority = results -> results.size() > members.size() / 2;
        List<Answer> results = queryMembers(members, SELECT_HIGHEST_EPOCH, QueryOptions.DEFAULT, timeout, isMajority);
        if (!isMajority.test(results)) {
            throw new PluginException(
                    CallStatus.Code.UNAVAILABLE,
                    "No CMS quorum: " + results.size() + " of " + members.size() + " members answered");
        }
        long storedEpoch = results.stream()
                .map(Answer::rows)
                .mapToLong(rows -> rows.isEmpty() ? 0 : rows.one().getLong("epoch"))
                .max()
                .orElseThrow();
        return storedEpoch == 0
                ? 0
                : results.stream().mapToLong(Answer::appliedEpoch).reduce(storedEpoch, Math::max);
    }

    /** Returns empty if no member that has the entry answers within {@code timeout}. */
    static Optional<LoggedEntry> findEntry(Set<InetAddressAndPort> members, long epoch, Duration timeout)
            throws InterruptedException {
        QueryOptions options = QueryOptions.forInternalCalls(List.of(ByteBufferUtil.bytes(epoch)));
        Predicate<Answer> hasRow = answer -> !answer.rows().isEmpty();
        return queryMembers(
                        members,
                        SELECT_ENTRY,
                        options,
                        timeout,
                        results -> results.stream().anyMatch(hasRow))
                .stream()
                .filter(hasRow)
                .findFirst()
                .map(answer -> answer.rows().one())
                .map(row -> new LoggedEntry(
                        row.getLong("entry_id"),
                        epoch,
                        Transformation.Kind.fromId(row.getInt("kind")),
                        row.getBlob("transformation")));
    }

    record LoggedEntry(long id, long epoch, Transformation.Kind kind, ByteBuffer transformation) {
        Entry decodeEntry() {
            try {
                return new Entry(new Entry.Id(id), Epoch.create(epoch), kind.fromVersionedBytes(transformation));
            } catch (IOException e) {
                throw new UncheckedIOException("Cannot decode entry " + epoch + " of the metadata log", e);
            }
        }
    }

    /** Returns the results so far once they satisfy {@code isSufficient}, all members have answered, or {@code timeout} has passed. */
    @SuppressWarnings("FutureReturnValueIgnored") // addCallback returns the future whose outcomes it handles.
    private static List<Answer> queryMembers(
            Set<InetAddressAndPort> members,
            String query,
            QueryOptions options,
            Duration timeout,
            Predicate<List<Answer>> isSufficient)
            throws InterruptedException {
        // A drain waits up to a minute until no request awaits a response, which repeated reads would prevent.
        if (StorageService.instance.isShutdown()) {
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "Cassandra is draining or has drained");
        }
        long nowSeconds = FBUtilities.nowInSeconds();
        SelectStatement statement = (SelectStatement) QueryProcessor.prepareInternal(query).statement;
        ReadQuery read = statement.getQuery(options, nowSeconds);
        ReadCommand command =
                read instanceof SinglePartitionReadCommand.Group group ? group.queries.get(0) : (ReadCommand) read;
        BlockingQueue<Optional<Message<ReadResponse>>> responses = new LinkedBlockingQueue<>();
        for (InetAddressAndPort member : members) {
            MessagingService.instance()
                    .<ReadCommand, ReadResponse>sendWithResult(
                            command.copy().createMessage(false, Dispatcher.RequestTime.forImmediateExecution()), member)
                    .addCallback(
                            message -> responses.add(Optional.of(message)), failure -> responses.add(Optional.empty()));
        }
        List<Answer> results = new ArrayList<>();
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (int index = 0; index < members.size() && !isSufficient.test(results); index++) {
            Optional<Message<ReadResponse>> response =
                    responses.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (response != null && response.isPresent()) {
                try (PartitionIterator partitions = UnfilteredPartitionIterators.filter(
                        response.get().payload.makeIterator(command), nowSeconds)) {
                    results.add(new Answer(
                            UntypedResultSet.create(
                                    statement.process(partitions, nowSeconds, true, ClientState.forInternalCalls())),
                            response.get().epoch().getEpoch()));
                }
            }
        }
        return results;
    }
}
