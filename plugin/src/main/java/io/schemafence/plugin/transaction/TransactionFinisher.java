package io.schemafence.plugin.transaction;

import io.schemafence.plugin.metadata.SchemaBarrier;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.plugin.FinishTransactionsResponse;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.UnfinishedTable;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** One node's part of the transaction barrier. See journal/transactions.md. */
public final class TransactionFinisher {
    private TransactionFinisher() {}

    /** Returns false if the node can know of no acknowledged transaction that is missing from its tables. */
    public static boolean usesTransactions() {
        return DatabaseDescriptor.getAccordTransactionsEnabled() || PaxosProposals.hasState();
    }

    public static long getProcessStartMillis() {
        return ManagementFactory.getRuntimeMXBean().getStartTime();
    }

    /** Finishes the transactions of the tables that {@code selector} returns. One table's failure affects no other. */
    public static FinishTransactionsResponse finishTransactions(
            Function<ClusterMetadata, List<TableMetadata>> selector, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        FinishTransactionsResponse.Builder response =
                FinishTransactionsResponse.newBuilder().setProcessStartMillis(getProcessStartMillis());
        boolean accordEnabled = DatabaseDescriptor.getAccordTransactionsEnabled();
        if (accordEnabled) {
            try {
                // A node that lags could miss a table on which Accord has already acknowledged transactions.
                SchemaBarrier.applyAcknowledgedEpochs();
            } catch (PluginException e) {
                response.setAccordFailure("the node cannot read the current schema: " + e.getMessage());
            }
        }
        List<TableMetadata> tables = selector.apply(ClusterMetadata.current());
        AccordSync accord = AccordSync.start(
                tables.stream()
                        .filter(table -> accordEnabled && table.requiresAccordSupport())
                        .toList(),
                deadlineNanos);
        if (!accordEnabled) {
            response.setAccordFailure("Accord is not enabled");
        }
        return response.addAllUnfinishedPaxosTables(
                        describeFailures(PaxosCompletion.finishProposals(tables, deadlineNanos)))
                .addAllUnfinishedAccordTables(describeFailures(accord.awaitFailures()))
                .build();
    }

    private static List<UnfinishedTable> describeFailures(Map<TableId, String> reasons) {
        return reasons.entrySet().stream()
                .map(failure -> UnfinishedTable.newBuilder()
                        .setTableId(SchemaConverter.convertId(failure.getKey()))
                        .setReason(failure.getValue())
                        .build())
                .toList();
    }
}
