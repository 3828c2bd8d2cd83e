package io.schemafence.plugin.restore;

import io.schemafence.plugin.worker.SstableName;
import io.schemafence.protocol.plugin.ImportSstablesResponse;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Directories;
import org.apache.cassandra.io.sstable.Component;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableFormat.Components;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.apache.cassandra.service.CacheService;
import org.apache.cassandra.utils.SyncUtil;
import org.apache.cassandra.utils.concurrent.Refs;

/**
 * Moves staged SSTables into a table and makes all of them visible at once, so no compaction sees a tombstone without
 * the rows that it deletes.
 */
final class SstableImport {
    private final ColumnFamilyStore table;

    SstableImport(ColumnFamilyStore table) {
        this.table = table;
    }

    /** Imports the SSTables unless {@code precondition}, which runs just before they become visible, throws. */
    ImportSstablesResponse importSstables(List<StagedSstable> sstables, Runnable precondition) throws IOException {
        List<Move> moves = new ArrayList<>();
        for (StagedSstable staged : sstables) {
            moves.add(new Move(
                    staged,
                    table.newSSTableDescriptor(findDirectory(staged), SstableName.parseVersion(staged.getName()))));
        }
        moveSstables(moves);

        List<SSTableReader> readers = new ArrayList<>();
        try {
            for (Move move : moves) {
                readers.add(SSTableReader.open(table, move.target(), move.getComponents(), table.metadata));
            }
            new ImportIndexBuilder(table, readers).buildAttachedIndexes();
            precondition.run();
        } catch (RuntimeException e) {
            readers.forEach(reader -> reader.selfRef().release());
            moves.forEach(Move::deleteTarget);
            throw e;
        }
        addReaders(readers);
        return ImportSstablesResponse.newBuilder()
                .setSstableCount(readers.size())
                .setDataBytes(
                        readers.stream().mapToLong(SSTableReader::onDiskLength).sum())
                .build();
    }

    private void addReaders(List<SSTableReader> readers) {
        if (readers.isEmpty()) {
            return;
        }
        ImportIndexBuilder indexes = new ImportIndexBuilder(table, readers);
        // The tracker builds legacy indexes before it returns. The references keep the readers open meanwhile.
        try (Refs<SSTableReader> references = Refs.ref(readers)) {
            indexes.runWithLegacyBuild(() -> table.getTracker().addSSTables(readers));
            if (table.isRowCacheEnabled()) {
                CacheService.instance.invalidateRowCacheForCf(table.metadata());
                // The first build has read cached partitions, which lacked the imported cells.
                indexes.runWithLegacyBuild(() -> table.indexManager.handleNotification(
                        new SSTableAddedNotification(readers, null), table.getTracker()));
            }
            // The initial build of an index that a client has just created may have missed the readers.
            indexes.buildAttachedIndexes();
        }
    }

    /** Returns the table's directory within the data directory that holds the staged files. */
    private File findDirectory(StagedSstable staged) throws IOException {
        for (String location : DatabaseDescriptor.getNonLocalSystemKeyspacesDataFileLocations()) {
            if (Path.of(staged.getDirectory()).startsWith(Path.of(location).toRealPath())) {
                return table.getDirectories().getLocationForDisk(new Directories.DataDirectory(location));
            }
        }
        throw new IOException(staged.getDirectory() + " is not within a data directory");
    }

    /**
     * Moves all SSTables, or leaves none in the table's directory. Cassandra would load a remaining one at its next
     * start, when the tombstones that have deleted its rows may already be purged.
     */
    static void moveSstables(List<Move> moves) throws IOException {
        try {
            // At startup Cassandra deletes components without a Data.db, but rejects a Data.db without the others.
            moveComponents(moves, component -> !component.equals(Components.DATA));
            moveComponents(moves, Components.DATA::equals);
        } catch (IOException | RuntimeException e) {
            moves.forEach(Move::deleteTarget);
            throw e;
        }
    }

    private static void moveComponents(List<Move> moves, Predicate<Component> selection) throws IOException {
        for (Move move : moves) {
            for (Component component : move.getComponents()) {
                if (selection.test(component)) {
                    move.moveComponent(component);
                }
            }
        }
        moves.stream().map(move -> move.target().directory).distinct().forEach(SyncUtil::trySyncDir);
    }

    record Move(StagedSstable staged, Descriptor target) {
        void deleteTarget() {
            target.getFormat().delete(target);
        }

        Set<Component> getComponents() {
            return staged.getComponentSizesMap().keySet().stream()
                    .map(name -> Component.parse(name, target.getFormat()))
                    .collect(Collectors.toSet());
        }

        void moveComponent(Component component) throws IOException {
            Path source = SstableComponents.getStagedPath(staged, component.name());
            Path destination = target.fileFor(component).toPath();
            try {
                Files.move(source, destination, StandardCopyOption.ATOMIC_MOVE);
            } catch (AtomicMoveNotSupportedException e) {
                // The operator has linked this table's directory to another file system.
                Path temporary = target.tmpFileFor(component).toPath();
                try (FileChannel channel = FileChannel.open(Files.move(source, temporary))) {
                    channel.force(false);
                }
                Files.move(temporary, destination, StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }
}
