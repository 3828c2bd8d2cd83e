package io.schemafence.testnode;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.WriteContext;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.utils.concurrent.OpOrder;

/** Starts and ends a replica's request in separate calls. Created over JMX. */
public final class RequestStall implements RequestStallMBean {
    private final Queue<Runnable> loggedWrites = new ConcurrentLinkedQueue<>();
    private final Queue<OpOrder.Group> openReads = new ConcurrentLinkedQueue<>();

    @Override
    public void logWrite(String keyspaceName, String tableName, String key) {
        ColumnFamilyStore store = Keyspace.open(keyspaceName).getColumnFamilyStore(tableName);
        PartitionUpdate update = PartitionUpdate.simpleBuilder(store.metadata(), Integer.valueOf(key))
                .delete()
                .build();
        WriteContext context = store.keyspace.getWriteHandler().beginWrite(new Mutation(update), true);
        loggedWrites.add(() -> {
            try (context) {
                store.getWriteHandler().write(update, context, true);
            }
        });
    }

    @Override
    public void applyWrite() {
        loggedWrites.remove().run();
    }

    @Override
    public void startRead(String keyspaceName, String tableName) {
        openReads.add(Keyspace.open(keyspaceName)
                .getColumnFamilyStore(tableName)
                .readOrdering
                .start());
    }

    @Override
    public void endRead() {
        openReads.remove().close();
    }
}
