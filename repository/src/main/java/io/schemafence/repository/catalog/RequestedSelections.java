package io.schemafence.repository.catalog;

import com.google.common.collect.Lists;
import io.schemafence.protocol.selection.TableSelection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The selections whose tables the log holds while no manager has a schedule. Each is that of a committed backup, so the log
 * stores no table that every backup has left out. Each change is a gap in the log, so expiry changes nothing.
 *
 * @param selections oldest first
 */
public record RequestedSelections(List<TableSelection> selections) {
    static final RequestedSelections NONE = new RequestedSelections(List.of());

    private static final int MAX_COUNT = 32;

    public RequestedSelections {
        selections = List.copyOf(selections);
    }

    /** A checkpoint from before version 0.4.0 has none, so its retained backups count. */
    static RequestedSelections ofState(CatalogState state) {
        RequestedSelections requested = state.sessions().requested();
        if (requested.selections.isEmpty()) {
            for (BackupEntry backup : Lists.reverse(ReuseState.sortNewestFirst(state.listBackups()))) {
                requested = backup.isCommitted() ? requested.addBackup(backup) : requested;
            }
        }
        return requested;
    }

    /** A safety backup counts only as the first, which starts the log. Each later one would cause a gap during its restore. */
    RequestedSelections addBackup(BackupEntry backup) {
        return backup.isSafetyBackup() && !selections.isEmpty()
                ? this
                : addSelection(backup.parameters().selection());
    }

    RequestedSelections addSelection(TableSelection added) {
        if (selections.stream().anyMatch(selection -> supersedes(selection, added))) {
            return this;
        }
        List<TableSelection> kept = selections.stream()
                .filter(selection -> !supersedes(added, selection))
                .toList();
        return new RequestedSelections(Stream.concat(kept.stream(), Stream.of(added))
                .skip(Math.max(0, kept.size() + 1 - MAX_COUNT))
                .toList());
    }

    /** Beside a backup of the cluster, one with include globs is occasional, and not worth a gap even if it has other tables. */
    private static boolean supersedes(TableSelection first, TableSelection second) {
        return first.includes().isEmpty() == second.includes().isEmpty()
                ? first.includes().containsAll(second.includes())
                        && second.excludes().containsAll(first.excludes())
                : first.includes().isEmpty();
    }
}
