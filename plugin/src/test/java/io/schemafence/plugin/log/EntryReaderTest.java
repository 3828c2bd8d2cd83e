package io.schemafence.plugin.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchException;

import io.schemafence.plugin.log.GeneratedSegment.Entry;
import io.schemafence.plugin.log.GeneratedSegment.Format;
import io.schemafence.plugin.log.GeneratedSegment.Marker;
import io.schemafence.plugin.worker.WorkerMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EntryReaderTest {
    private final Random random = new Random(21);
    private final EntryReader reader = new EntryReader();
    private final List<Entry> entries = new ArrayList<>();

    @TempDir
    Path directory;

    @BeforeAll
    static void initializeCassandra() {
        WorkerMain.initializeCassandra();
    }

    @ParameterizedTest
    @EnumSource
    void returnsEachEntryOnceWhereverReadingStops(Format format) throws IOException {
        for (int maxLength : new int[] {1, 100, 5_000, 2 * EntryReader.WINDOW_BYTES}) {
            GeneratedSegment segment = new GeneratedSegment(random, format, Marker.COMPLETE, maxLength);
            SegmentContent content = openContent(segment, segment.getFile());
            entries.clear();
            for (int offset = 0; offset < segment.getEnd(); ) {
                offset = reader.readEntries(content, offset, segment.getEnd(), (end, mutation) -> {
                    entries.add(new Entry(end, ByteBufferUtil.clone(mutation)));
                    return random.nextBoolean();
                });
            }
            content.close();

            assertThat(entries).isEqualTo(segment.getEntries());
        }
    }

    @ParameterizedTest
    @EnumSource
    void readsAgainFromAnyEarlierEntry(Format format) throws IOException {
        GeneratedSegment segment = new GeneratedSegment(random, format, Marker.COMPLETE, 5_000);
        List<Entry> expected = segment.getEntries();
        SegmentContent content = openContent(segment, segment.getFile());
        for (int index = expected.size() - 1; index >= 0; index--) {
            readEntries(content, expected.get(index).endOffset(), segment.getEnd());

            assertThat(entries).isEqualTo(expected.subList(index + 1, expected.size()));
        }
        content.close();
    }

    @ParameterizedTest
    @EnumSource
    void readsPastMarkersInAnyStateAndStopsBeforePadding(Marker marker) throws IOException {
        for (int trial = 0; trial < 100; trial++) {
            GeneratedSegment segment = new GeneratedSegment(random, Format.PLAIN, marker, 60);

            readFile(segment, Arrays.copyOf(segment.getFile(), segment.getEnd() + random.nextInt(100)));

            assertThat(entries).isEqualTo(segment.getEntries());
        }
    }

    @ParameterizedTest
    @EnumSource
    void reportsTruncationAtAnyByte(Format format) throws IOException {
        GeneratedSegment segment = new GeneratedSegment(random, format, Marker.COMPLETE, 60);
        byte[] file = segment.getFile();
        for (int length = 0; length < file.length; length++) {
            byte[] truncated = Arrays.copyOf(file, length);

            assertThatThrownBy(() -> readFile(segment, truncated), "length %d", length)
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("is truncated: it has " + length + " bytes");
        }
    }

    @ParameterizedTest
    @EnumSource
    void neverReturnsOtherEntriesAfterCorruptionOfAnyByte(Format format) throws IOException {
        GeneratedSegment segment = new GeneratedSegment(random, format, Marker.COMPLETE, 60);
        int failureCount = 0;
        for (int offset = 0; offset < segment.getFile().length; offset++) {
            byte[] corrupt = segment.getFile();
            corrupt[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));

            if (catchException(() -> readFile(segment, corrupt)) == null) {
                assertThat(entries).as("offset %d", offset).isEqualTo(segment.getEntries());
            } else {
                failureCount++;
            }
        }
        assertThat(failureCount).isGreaterThan(segment.getFile().length / 2);
    }

    @Test
    void doesNotTakeZeroedEntriesForMarkersOrPadding() throws IOException {
        GeneratedSegment segment = new GeneratedSegment(random, Format.PLAIN, Marker.UNWRITTEN, 60);
        for (Entry entry : segment.getEntries()) {
            for (int end : new int[] {entry.endOffset(), segment.getEnd()}) {
                byte[] corrupt = segment.getFile();
                Arrays.fill(corrupt, entry.getStartOffset(), end, (byte) 0);

                assertThatThrownBy(() -> readFile(segment, corrupt)).hasMessageContaining("is corrupt");
            }
        }
    }

    private void readFile(GeneratedSegment segment, byte[] bytes) throws IOException {
        SegmentContent content = openContent(segment, bytes);
        try {
            readEntries(content, 0, segment.getEnd());
        } finally {
            content.close();
        }
    }

    private void readEntries(SegmentContent content, int start, int end) throws IOException {
        entries.clear();
        int offset = reader.readEntries(
                content,
                start,
                end,
                (endOffset, mutation) -> entries.add(new Entry(endOffset, ByteBufferUtil.clone(mutation))));
        assertThat(offset).isEqualTo(end);
    }

    private SegmentContent openContent(GeneratedSegment segment, byte[] bytes) throws IOException {
        Path path = Files.write(directory.resolve("segment"), bytes);
        PlainFile file = new PlainFile(path);
        Files.delete(path);
        try {
            return segment.getFormat() == Format.PLAIN
                    ? file
                    : new EncodedFile(file, segment.getEnd(), segment.getDescriptor());
        } catch (IOException | RuntimeException e) {
            file.close();
            throw e;
        }
    }
}
