package io.schemafence.plugin.base;

import java.util.Map;
import org.apache.cassandra.schema.MemtableParams;
import org.apache.cassandra.utils.FBUtilities;

/** Reads the memtable configurations that any table has had since the node started. */
final class MemtableConfigurations {
    private static final Map<?, ?> CONFIGURATIONS = readConfigurations();

    private MemtableConfigurations() {}

    /**
     * Returns whether one of them skips the commit log. A write follows the definition with which it was created, and can
     * wait in any queue, so no barrier shows that a table which had such a memtable logs every write again.
     */
    static boolean hasUnloggedMemtable() {
        synchronized (CONFIGURATIONS) {
            return CONFIGURATIONS.values().stream()
                    .anyMatch(params -> ((MemtableParams) params).factory().writesShouldSkipCommitLog());
        }
    }

    private static Map<?, ?> readConfigurations() {
        try {
            return (Map<?, ?>) FBUtilities.getProtectedField(MemtableParams.class, "CONFIGURATIONS")
                    .get(null);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
