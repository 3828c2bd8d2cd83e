package io.schemafence.testnode;

import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.db.memtable.SkipListMemtableFactory;

/** A {@code class_name} for a memtable configuration whose writes skip the commit log. Cassandra includes none. */
public final class UnloggedMemtableFactory extends SkipListMemtableFactory {
    public static final Memtable.Factory FACTORY = new UnloggedMemtableFactory();

    @Override
    public boolean writesShouldSkipCommitLog() {
        return true;
    }
}
