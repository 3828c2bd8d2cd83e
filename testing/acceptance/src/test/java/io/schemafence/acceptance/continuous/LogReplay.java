package io.schemafence.acceptance.continuous;

import com.google.protobuf.CodedInputStream;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.LogRecords;
import io.schemafence.repository.Repository;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.ObjectStore;
import io.schemafence.testkit.process.Unchecked;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** One node's base of one table in a backup, and the number of stored records between that base and the cut. */
public record LogReplay(SavedNode node, TableId tableId, TableBase base, long recordCount) {
    /** Returns an element for each base that the backup uses. */
    public static List<LogReplay> readReplays(TestCluster cluster, String backupId) {
        try (Repository repository = ContinuousBackups.openRepository(cluster)) {
            return ContinuousBackups.readNodes(repository, backupId).stream()
                    .flatMap(node -> readReplays(repository.getStore(), node))
                    .toList();
        }
    }

    private static Stream<LogReplay> readReplays(ObjectStore store, SavedNode node) {
        NodeManifestReader reader = NodeManifestReader.open(store, node.getManifest());
        Map<TableId, TableBase> bases = reader.readBases();
        long cutPosition = reader.getManifest().getCut().getPosition();
        List<DataEntry> entries = reader.getManifest().getLogRunsList().stream()
                .filter(LogRun::hasIndex)
                .flatMap(run -> NodeManifestReader.forRun(store, run).listEntries(bases::containsKey).stream())
                .toList();
        return bases.entrySet().stream()
                .map(base -> new LogReplay(
                        node,
                        base.getKey(),
                        base.getValue(),
                        entries.stream()
                                .filter(entry ->
                                        entry.getTableId().equals(base.getKey().toBytes()))
                                .flatMap(entry -> entry.getFilesList().stream())
                                .flatMap(file -> readPositions(store, file))
                                .filter(position ->
                                        position > base.getValue().getReplayFrom() && position <= cutPosition)
                                .count()));
    }

    private static Stream<Long> readPositions(ObjectStore store, StoredFile file) {
        LogRecords.Reader reader =
                new LogRecords.Reader(CodedInputStream.newInstance(new PackReader(store).readFile(file)));
        return Stream.generate(() -> Unchecked.call(reader::readRecord))
                .takeWhile(Optional::isPresent)
                .map(record -> record.orElseThrow().position().value());
    }
}
