package io.schemafence.plugin.fill;

import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.replica.LedgerFiles;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.fill.KeyspaceTables;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.PluginException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** This node's copies of the {@link FillRecord} messages, one file each. Thread-safe. */
public final class FillRecords {
    private static final String SUFFIX = ".fill";

    private final Map<String, FillRecord> records = new ConcurrentSkipListMap<>();
    private final Path directory;

    private FillRecords(Path directory) {
        this.directory = directory;
    }

    /** Reads the records in {@code directory}. A corrupt one is deleted: managers store it again from the other nodes' copies. */
    public static FillRecords open(Path directory) throws IOException {
        FillRecords store = new FillRecords(directory);
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
            for (Path file : files) {
                byte[] bytes = Files.readAllBytes(file);
                try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
                    FillRecord record = FillRecord.parseFrom(input);
                    store.records.put(record.getSummary().getRestoreId(), record);
                } catch (IOException e) {
                    PluginThreads.logFailure("Deleting the corrupt file " + file, e);
                    Files.delete(file);
                }
            }
        }
        return store;
    }

    /** Returns {@code state} with what backups need to know of each record. */
    public NodeState addUnfinishedFills(NodeState state) {
        NodeState.Builder result = state.toBuilder();
        for (FillRecord record : listRecords()) {
            result.addUnfinishedFillsBuilder()
                    .addAllFilledHostIds(record.getFilledHostIdsList())
                    .addAllKeyspaces(record.getGroupsList().stream()
                            .flatMap(group -> group.getKeyspacesList().stream())
                            .map(KeyspaceTables::getKeyspace)
                            .toList());
        }
        return result.build();
    }

    public List<FillRecord> listRecords() {
        return List.copyOf(records.values());
    }

    synchronized FillRecord getRecord(RestoreId id) {
        FillRecord record = records.get(id.value());
        if (record == null) {
            throw new PluginException(CallStatus.Code.NOT_FOUND, "The node has no fill record of " + id);
        }
        return record;
    }

    /** Stores {@code record} durably, unless a higher version is stored. The gzip format adds a checksum. */
    synchronized void storeRecord(FillRecord record) throws IOException {
        RestoreId id = RestoreId.parse(record.getSummary().getRestoreId());
        FillRecord stored = records.get(id.value());
        if (stored != null
                && stored.getSummary().getVersion() > record.getSummary().getVersion()) {
            return;
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            record.writeTo(output);
        }
        LedgerFiles.replaceFile(directory.resolve(id + SUFFIX), bytes.toByteArray());
        records.put(id.value(), record);
    }

    synchronized void deleteRecord(RestoreId id) throws IOException {
        Files.deleteIfExists(directory.resolve(id + SUFFIX));
        records.remove(id.value());
    }
}
