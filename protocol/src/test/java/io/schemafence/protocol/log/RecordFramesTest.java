package io.schemafence.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.LogRecords.LogRecord;
import io.schemafence.protocol.plugin.ReusableBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class RecordFramesTest {
    @Property(seed = "1", tries = 200)
    void readsTheFramesAfterAPosition(
            @ForAll @Size(max = 20) List<byte[]> updates, @ForAll @IntRange(max = 20) int droppedCount) {
        List<LogRecord> expected = IntStream.range(0, updates.size())
                .mapToObj(index -> new LogRecord(new LogPosition(index + 1L), ByteString.copyFrom(updates.get(index))))
                .toList();

        ByteString frames = RecordFrames.dropFramesThrough(encodeFrames(expected), droppedCount);

        assertThat(readRecords(frames))
                .isEqualTo(expected.stream().skip(droppedCount).toList());
    }

    @Example
    void refusesATruncatedFrame() {
        ByteString frame = encodeFrames(List.of(new LogRecord(new LogPosition(1), ByteString.copyFromUtf8("update"))));

        for (int length = 1; length < frame.size(); length++) {
            ByteString truncated = frame.substring(0, length);
            assertThatIllegalArgumentException().isThrownBy(() -> readRecords(truncated));
        }
    }

    private static ByteString encodeFrames(List<LogRecord> records) {
        ReusableBuffer buffer = new ReusableBuffer();
        for (LogRecord record : records) {
            long position = record.position().value();
            ByteBuffer output = buffer.reserveBytes(
                    RecordFrames.HEADER_BYTES + record.update().size());
            RecordFrames.writeHeader(
                    output, -position, position, position, record.update().size());
            record.update().copyTo(output);
        }
        return buffer.wrapContent();
    }

    private static List<LogRecord> readRecords(ByteString frames) {
        List<LogRecord> records = new ArrayList<>();
        RecordFrames cursor = new RecordFrames(frames);
        while (cursor.advanceFrame()) {
            assertThat(cursor.getTableId())
                    .isEqualTo(new TableId(new UUID(-cursor.getPosition(), cursor.getPosition())));
            records.add(cursor.readRecord());
        }
        return records;
    }
}
