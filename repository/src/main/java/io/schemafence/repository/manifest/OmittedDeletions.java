package io.schemafence.repository.manifest;

import com.google.common.base.Ascii;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.TableId;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.EncryptionKeyException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the tables whose saved data may lack deletions. Cassandra's serializer omits that of a multi-cell column whose name
 * starts with a non-ASCII character. Versions up to 0.2.0 stored its output in logs and memtable images.
 */
public final class OmittedDeletions {
    private OmittedDeletions() {}

    /** Describes each affected column of {@code tables}. It reads no manifest unless a table has such a column. */
    public static List<String> findProblems(ObjectStore store, List<SavedNode> nodes, List<TableDefinition> tables) {
        Set<String> problems = new TreeSet<>();
        tables.stream()
                .filter(table -> !listAffectedColumns(table).isEmpty())
                .forEach(table -> nodes.stream()
                        .flatMap(node -> findSavedColumns(store, node, table).stream())
                        .forEach(column -> problems.add("Table " + table.getKeyspace() + "." + table.getName()
                                + ": an earlier version saved recent writes without the deletions of column " + column
                                + ", so deleted elements can return")));
        return List.copyOf(problems);
    }

    private static Set<String> findSavedColumns(ObjectStore store, SavedNode node, TableDefinition table) {
        Set<String> columns = new TreeSet<>();
        try {
            NodeManifestReader reader = NodeManifestReader.open(store, node.getManifest());
            reader.forEachEntry(TableId.fromBytes(table.getId())::equals, entry -> {
                if (entry.hasBase()
                        ? LogRuns.hasRecords(store, reader.getManifest(), entry)
                        : isUnadaptedImage(entry)) {
                    entry.getHeader().getColumnsList().forEach(column -> columns.add(column.getName()));
                }
            });
        } catch (ObjectNotFoundException | CorruptObjectException | EncryptionKeyException e) {
            // No data of an unreadable replica is restored.
            return Set.of();
        }
        columns.retainAll(listAffectedColumns(table));
        return columns;
    }

    private static boolean isUnadaptedImage(DataEntry entry) {
        return entry.getKind() == DataEntry.Kind.MEMTABLE_IMAGE
                && !entry.getHeader().getKeepsNonAsciiDeletions();
    }

    private static List<String> listAffectedColumns(TableDefinition table) {
        return table.getColumnsList().stream()
                .filter(column -> column.getType().getMultiCell())
                .map(ColumnDefinition::getName)
                .filter(name -> !name.isEmpty() && name.charAt(0) > Ascii.MAX)
                .toList();
    }
}
