package io.schemafence.plugin.transaction;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import io.schemafence.plugin.metadata.SchemaBarrier;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.plugin.FinishTransactionsResponse;
import io.schemafence.protocol.plugin.LogSummary;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.TransactionUse;
import io.schemafence.protocol.plugin.UnfinishedTable;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.exceptions.RequestExecutionException;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** One node's part of the transaction barrier. See journal/transactions.md. */
public final class TransactionFinisher implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    /** By identity. Epochs share an unchanged KeyspaceMetadata object. */
    private static final Map<KeyspaceMetadata, Integer> ACCORD_TABLE_COUNTS =
            new MapMaker().weakKeys().makeMap();

    private final TruncationLock truncations = PaxosCompletion.createTruncationLock();
    private final Supplier<LogSummary> logSummary;

    public TransactionFinisher(Supplier<LogSummary> logSummary) {
        this.logSummary = logSummary;
    }

    @Override
    public void close() {
        truncations.close();
    }

    /** Returns empty if the node can know of no acknowledged transaction that is missing from its tables. */
    public static Optional<TransactionUse> describeUse(ClusterMetadata metadata) {
        if (!DatabaseDescriptor.getAccordTransactionsEnabled() && !PaxosProposals.hasState()) {
            return Optional.empty();
        }
        int accordTableCount = metadata.schema.getKeyspaces().stream()
                .mapToInt(keyspace ->
                        ACCORD_TABLE_COUNTS.computeIfAbsent(keyspace, TransactionFinisher::countAccordTables))
                .sum();
        return Optional.of(TransactionUse.newBuilder()
                .setAccordTableCount(accordTableCount)
                .build());
    }

    private static int countAccordTables(KeyspaceMetadata keyspace) {
        return (int) keyspace.tables.stream()
                .filter(TableMetadata::requiresAccordSupport)
                .count();
    }

    public static long getProcessStartMillis() {
        return ManagementFactory.getRuntimeMXBean().getStartTime();
    }

    /** Finishes the transactions of the tables that {@code selector} returns. One table's failure affects no other. */
    public FinishTransactionsResponse finishTransactions(
            Function<ClusterMetadata, List<TableMetadata>> selector, boolean skipAccord, Duration timeout)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        FinishTransactionsResponse.Builder response =
                FinishTransactionsResponse.newBuilder().setProcessStartMillis(getProcessStartMillis());
        Optional<String> accordFailure = skipAccord
                ? Optional.of("recovery points skip the sync point, because the last ones failed")
                : prepareAccord();
        accordFailure.ifPresent(response::setAccordFailure);
        ClusterMetadata metadata = ClusterMetadata.current();
        List<TableMetadata> tables = selector.apply(metadata);
        List<TableCompletion> paxos = PaxosCompletion.findProposals(tables, logSummary, truncations, deadlineNanos);
        List<TableCompletion> accord = tables.stream()
                .filter(table -> accordFailure.isEmpty() && table.requiresAccordSupport())
                .<TableCompletion>map(table -> new AccordSync(metadata, table, deadlineNanos))
                .toList();
        List<TableCompletion> running = Lists.newArrayList(Iterables.concat(paxos, accord));
        running.removeIf(TableCompletion::pollCompletion);
        while (!running.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL.toMillis());
            running.removeIf(TableCompletion::pollCompletion);
        }
        return response.addAllUnfinishedPaxosTables(endCompletions(paxos))
                .addAllUnfinishedAccordTables(endCompletions(accord))
                .build();
    }

    /** Applies the metadata log if it has an Accord table, which a node that lags could miss. Returns the reason for a failure. */
    private static Optional<String> prepareAccord() throws InterruptedException {
        if (!DatabaseDescriptor.getAccordTransactionsEnabled()) {
            return Optional.of("Accord is not enabled");
        }
        try {
            if (SchemaBarrier.resolveAcknowledgedMetadata().schema.hasAccordKeyspaces()) {
                SchemaBarrier.applyAcknowledgedEpochs();
            }
            return Optional.empty();
        } catch (PluginException | RequestExecutionException e) {
            return Optional.of("the node cannot tell which tables Accord manages: " + e.getMessage());
        }
    }

    private static List<UnfinishedTable> endCompletions(List<TableCompletion> completions) {
        return completions.stream()
                .flatMap(completion -> completion.endCompletion().stream()
                        .map(reason -> UnfinishedTable.newBuilder()
                                .setTableId(SchemaConverter.convertId(completion.getTableId()))
                                .setReason(reason)
                                .build()))
                .toList();
    }
}
