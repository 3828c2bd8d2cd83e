package io.schemafence.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.schemafence.protocol.log.LogRecords.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;

class LogRecordsTest {
    @Property(seed = "1", tries = 200)
    void recordsDecodeToTheOriginalsAndTruncationIsDetected(
            @ForAll @Size(min = 1, max = 200) List<byte[]> updates, @ForAll @LongRange(max = 1L << 40) long stride)
            throws IOException {
        List<LogRecord> expected = new ArrayList<>();
        ByteString.Output output = ByteString.newOutput();
        LogRecords.Writer writer = new LogRecords.Writer(output);
        for (byte[] update : updates) {
            LogRecord record = new LogRecord(new LogPosition(stride * expected.size()), ByteString.copyFrom(update));
            expected.add(record);
            writer.writeRecord(record);
        }
        ByteString encoded = output.toByteString();

        assertThat(readRecords(encoded.newCodedInput())).isEqualTo(expected);
        assertThat(readRecords(CodedInputStream.newInstance(encoded.newInput())))
                .isEqualTo(expected);
        assertThat(readRecords(CodedInputStream.newInstance(encoded.toByteArray())))
                .isEqualTo(expected);
        assertThatThrownBy(() ->
                        readRecords(encoded.substring(0, encoded.size() - 1).newCodedInput()))
                .isInstanceOf(IOException.class);
    }

    private static List<LogRecord> readRecords(CodedInputStream input) throws IOException {
        LogRecords.Reader reader = new LogRecords.Reader(input);
        List<LogRecord> records = new ArrayList<>();
        for (Optional<LogRecord> next = reader.readRecord(); next.isPresent(); next = reader.readRecord()) {
            records.add(next.get());
        }
        return records;
    }
}
