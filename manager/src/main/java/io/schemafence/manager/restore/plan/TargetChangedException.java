package io.schemafence.manager.restore.plan;

import com.google.common.collect.ImmutableList;
import java.util.List;

/** The target no longer allows what a restore has planned. */
public final class TargetChangedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final ImmutableList<String> undroppedTables;

    public TargetChangedException(String message) {
        super(message);
        undroppedTables = ImmutableList.of();
    }

    /** Adds to {@code cause} the tables that were to be replaced and still exist. */
    public TargetChangedException(TargetChangedException cause, List<TableName> undroppedTables) {
        super(cause.getMessage(), cause);
        this.undroppedTables =
                undroppedTables.stream().map(TableName::toString).collect(ImmutableList.toImmutableList());
    }

    /** Returns the tables that are known not to have been dropped. */
    public List<String> getUndroppedTables() {
        return undroppedTables;
    }
}
