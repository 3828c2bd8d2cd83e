package io.schemafence.plugin.seal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.plugin.replica.RecordFile;
import io.schemafence.protocol.log.JournalRecord;
import io.schemafence.protocol.log.SealedLog;
import io.schemafence.protocol.log.SealedSstable;
import io.schemafence.protocol.log.SealedTable;
import io.schemafence.protocol.log.SegmentOffset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JournalContentTest {
    private static final ByteString TABLE_ID = ByteString.copyFrom(new byte[16]);

    @Test
    void everyPrefixOfTheFileIsAStateThatTheTableHasHad(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        Path path = directory.resolve("journal");
        TreeMap<Long, SealedTable> statesByLength = new TreeMap<>();
        List<SealedSstable> live = new ArrayList<>();
        SealedTable.Builder state = SealedTable.newBuilder().setTableId(TABLE_ID);
        try (RecordFile file = new RecordFile(path)) {
            file.rewriteFile(() ->
                    file.appendRecord(JournalRecord.newBuilder().setTable(state).build()));
            for (int step = 0; step < 40; step++) {
                statesByLength.put(
                        Files.size(path), state.clone().addAllSstables(live).build());
                JournalRecord.Builder record = JournalRecord.newBuilder();
                if (random.nextInt(4) == 0) {
                    state.clearGeneration();
                    record.setEndedTableId(TABLE_ID);
                } else {
                    if (!live.isEmpty() && random.nextBoolean()) {
                        record.addRemovedSstables(
                                live.remove(random.nextInt(live.size())).getName());
                    }
                    SealedSstable added =
                            SealedSstable.newBuilder().setName("file" + step).build();
                    live.add(added);
                    state.setGeneration(random.nextInt(3)).setMaxPurgedTimestamp(random.nextInt(3));
                    record.setTableChange(state.clone().addSstables(added));
                }
                file.appendRecord(record.build());
            }
        }
        byte[] bytes = Files.readAllBytes(path);

        for (long length = statesByLength.firstKey(); length < bytes.length; length++) {
            Files.write(path, Arrays.copyOf(bytes, (int) length));
            assertThat(JournalContent.readFile(path).listTables())
                    .containsExactly(statesByLength.floorEntry(length).getValue());
        }
    }

    @Test
    void changeOfTheLogReplacesItsWholeStoredEnd() {
        JournalContent content = new JournalContent();
        SegmentOffset segmentStart = SegmentOffset.newBuilder().setSegmentId(8).build();
        content.applyRecord(JournalRecord.newBuilder()
                .setLogChange(SealedLog.newBuilder().setStoredPosition(1))
                .build());
        assertThat(content.findLog()).isEmpty();

        content.applyRecord(JournalRecord.newBuilder()
                .setLog(SealedLog.newBuilder()
                        .setLogId("log")
                        .setStoredEnd(SegmentOffset.newBuilder().setSegmentId(7).setOffset(100)))
                .build());
        content.applyRecord(JournalRecord.newBuilder()
                .setLogChange(SealedLog.newBuilder().setStoredEnd(segmentStart))
                .build());

        assertThat(content.findLog())
                .contains(SealedLog.newBuilder()
                        .setLogId("log")
                        .setStoredEnd(segmentStart)
                        .build());
    }
}
