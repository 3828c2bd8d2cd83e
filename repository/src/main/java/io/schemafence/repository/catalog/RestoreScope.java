package io.schemafence.repository.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The size of a restore, as planned.
 *
 * @param totalBytes the estimated size of the restored data, summed over the target nodes
 * @param replacedTables the qualified names of the first {@link #MAX_NAME_COUNT} of the tables that are replaced
 * @param loadsAllTables whether it loads the rows of every user table of the backup, under its own name
 * @param renamedTargets globs of the tables that it fills under another name than they have in its source
 * @param requestSha256 identifies the request that started it; null in the records of earlier versions
 */
public record RestoreScope(
        int tableCount,
        long totalBytes,
        int replacedTableCount,
        List<String> replacedTables,
        boolean loadsAllTables,
        @Nullable String requestSha256,
        List<String> renamedTargets) {
    public static final int MAX_NAME_COUNT = 100;

    public RestoreScope {
        renamedTargets = List.copyOf(renamedTargets);
        replacedTables = replacedTables.stream().limit(MAX_NAME_COUNT).toList();
    }

    /** Creates the scope of a restore that is not known to load all tables. */
    public RestoreScope(int tableCount, long totalBytes, int replacedTableCount, List<String> replacedTables) {
        this(tableCount, totalBytes, replacedTableCount, replacedTables, false);
    }

    /** Creates the scope of a restore whose request is unknown. */
    public RestoreScope(
            int tableCount,
            long totalBytes,
            int replacedTableCount,
            List<String> replacedTables,
            boolean loadsAllTables) {
        this(tableCount, totalBytes, replacedTableCount, replacedTables, loadsAllTables, null, List.of());
    }

    /** Returns true for every {@code tableName} if {@code replacedTables} is truncated. */
    public boolean mayReplaceTable(String tableName) {
        return replacedTableCount > replacedTables.size() || replacedTables.contains(tableName);
    }
}
