package io.schemafence.plugin.seal;

import com.google.protobuf.ByteString;
import io.schemafence.plugin.replica.RecordFile;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.JournalHeader;
import io.schemafence.protocol.log.JournalRecord;
import io.schemafence.protocol.log.SealedLog;
import io.schemafence.protocol.log.SealedSstable;
import io.schemafence.protocol.log.SealedTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The state that the records of a {@link TableJournal} add up to. Not thread-safe. */
final class JournalContent {
    private final Map<TableId, RecordedTable> tables = new HashMap<>();
    private JournalHeader header = JournalHeader.getDefaultInstance();
    private SealedLog log = SealedLog.getDefaultInstance();

    private static final class RecordedTable {
        final Map<String, SealedSstable> sstablesByName = new LinkedHashMap<>();
        SealedTable.Builder state = SealedTable.newBuilder();

        void applyChange(SealedTable change, List<String> removedNames) {
            removedNames.forEach(sstablesByName::remove);
            change.getSstablesList().forEach(sstable -> sstablesByName.put(sstable.getName(), sstable));
            state = change.toBuilder().clearSstables();
        }
    }

    static JournalContent readFile(Path file) throws IOException {
        JournalContent content = new JournalContent();
        RecordFile.readRecords(file, JournalRecord.parser(), content::applyRecord);
        return content;
    }

    /** A rewritten file can have a change before the first record of its table or log, which then includes it. */
    void applyRecord(JournalRecord record) {
        switch (record.getChangeCase()) {
            case HEADER -> header = record.getHeader();
            case TABLE -> {
                RecordedTable table = new RecordedTable();
                table.applyChange(record.getTable(), List.of());
                tables.put(TableId.fromBytes(record.getTable().getTableId()), table);
            }
            case TABLE_CHANGE ->
                findTable(record.getTableChange().getTableId())
                        .ifPresent(
                                table -> table.applyChange(record.getTableChange(), record.getRemovedSstablesList()));
            case ENDED_TABLE_ID ->
                findTable(record.getEndedTableId()).ifPresent(table -> table.state.clearGeneration());
            case LOG -> log = record.getLog();
            case LOG_CHANGE ->
                log = log.toBuilder()
                        .clearStoredEnd()
                        .mergeFrom(record.getLogChange())
                        .build();
            case CHANGE_NOT_SET -> throw new IllegalArgumentException("The record has no change");
        }
    }

    private Optional<RecordedTable> findTable(ByteString tableId) {
        return Optional.ofNullable(tables.get(TableId.fromBytes(tableId)));
    }

    JournalHeader getHeader() {
        return header;
    }

    Optional<SealedLog> findLog() {
        return Optional.of(log).filter(found -> !found.getLogId().isEmpty());
    }

    List<SealedTable> listTables() {
        return tables.values().stream()
                .map(table -> table.state
                        .clone()
                        .addAllSstables(table.sstablesByName.values())
                        .build())
                .toList();
    }
}
