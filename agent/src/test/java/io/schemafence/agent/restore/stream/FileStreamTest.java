package io.schemafence.agent.restore.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.restore.stream.StreamedFile.Retention;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.plugin.FileStreamChannel;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.MeteredObjectStore;
import java.io.EOFException;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileStreamTest {
    private static final int EXTENT_LENGTH = 1000;
    private static final int FILE_SIZE = 10_500;

    private final MemoryObjectStore store = new MemoryObjectStore();
    private MeteredObjectStore meter = new MeteredObjectStore(store);
    private final Random random = new Random(5);
    private final byte[] content = new byte[FILE_SIZE];

    @TempDir
    Path spillDirectory;

    private ExtentSpool spool;
    private FileStreamServer server;
    private FileStreamChannel client;

    @BeforeEach
    void startServer(@TempDir Path socketDirectory) throws IOException {
        random.nextBytes(content);
        spool = new ExtentSpool(socketDirectory);
        server = new FileStreamServer(socketDirectory);
        client = new FileStreamChannel(SocketChannel.open(UnixDomainSocketAddress.of(server.getSocketPath())));
    }

    @AfterEach
    void stopServer() throws IOException {
        client.close();
        server.close();
        spool.close();
    }

    @Test
    void keepsOnlyTheCurrentExtentOfAScanOnDisk() throws IOException {
        store.put("pack", content);
        ExtentLoader loader = createLoader(0);
        try (TableExtents extents = new TableExtents(loader, Map.of())) {
            long streamId =
                    server.registerFile(new StreamedFile(extents, describeFile(), Retention.NONE, EXTENT_LENGTH / 2));
            for (int offset = 0; offset < FILE_SIZE; offset += 700) {
                assertContent(streamId, offset, offset + 700);
                assertThat(spillDirectory.toFile().list()).hasSize(1);
            }
            client.closeStream(streamId);
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(spillDirectory).isEmptyDirectory());
        }
        assertThat(meter.getReadBytes()).isEqualTo(FILE_SIZE);
        assertThat(spillDirectory).isEmptyDirectory();
    }

    @Test
    void downloadsEachExtentOnceForSlicesInAnyOrder() throws IOException {
        store.put("pack", content);
        for (int trial = 0; trial < 50; trial++) {
            int[] boundaries = IntStream.concat(IntStream.of(0, FILE_SIZE), random.ints(3, 0, FILE_SIZE))
                    .sorted()
                    .toArray();
            List<Integer> slices = new ArrayList<>(List.of(0, 1, 2, 3));
            Collections.shuffle(slices, random);
            ExtentLoader loader = createLoader(random.nextInt(5 * EXTENT_LENGTH));
            try (TableExtents extents = new TableExtents(loader, Map.of())) {
                for (int slice : slices) {
                    long streamId = server.registerFile(
                            new StreamedFile(extents, describeFile(), Retention.BOUNDARIES, 3 * EXTENT_LENGTH));
                    assertContent(streamId, boundaries[slice], boundaries[slice + 1]);
                }
            }
            assertThat(meter.getReadBytes()).isEqualTo(FILE_SIZE);
        }
    }

    @Test
    void servesNoByteOfACorruptExtent() {
        byte[] corrupt = content.clone();
        corrupt[EXTENT_LENGTH - 1] ^= 1;
        store.put("pack", corrupt);
        StreamedFile file = new StreamedFile(
                new TableExtents(createLoader(0), Map.of()), describeFile(), Retention.NONE, EXTENT_LENGTH / 2);
        long streamId = server.registerFile(file);

        assertThatThrownBy(() -> client.readBytes(streamId, 0, ByteBuffer.allocate(1)))
                .isInstanceOf(EOFException.class);
        assertThat(file.getFailure().orElseThrow())
                .isInstanceOf(CorruptObjectException.class)
                .hasMessageContaining("pack");
    }

    @Test
    void isOwnerOnlyAndRefusesAnUnknownStream() throws IOException {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(server.getSocketPath())))
                .isEqualTo("rw-------");
        assertThatThrownBy(() -> client.readBytes(1, 0, ByteBuffer.allocate(1))).isInstanceOf(EOFException.class);
    }

    private void assertContent(long streamId, int start, int end) throws IOException {
        byte[] actual = new byte[end - start];
        ByteBuffer buffer = ByteBuffer.wrap(actual);
        while (buffer.position() < actual.length) {
            buffer.limit(Math.min(actual.length, buffer.position() + random.nextInt(1, 400)));
            client.readBytes(streamId, (long) start + buffer.position(), buffer);
        }
        assertThat(actual).isEqualTo(Arrays.copyOfRange(content, start, end));
    }

    private ExtentLoader createLoader(int memoryBytes) {
        meter = new MeteredObjectStore(store);
        return new ExtentLoader(
                new PackReader(meter), List.of(new Throttle()), Runnable::run, () -> memoryBytes, spillDirectory);
    }

    private SavedFile describeFile() {
        StoredFile.Builder file = StoredFile.newBuilder().setName("Data.db").setSize(FILE_SIZE);
        for (int offset = 0; offset < FILE_SIZE; offset += EXTENT_LENGTH) {
            int length = Math.min(EXTENT_LENGTH, FILE_SIZE - offset);
            file.addExtentsBuilder()
                    .getBlobBuilder()
                    .setKey("pack")
                    .setOffset(offset)
                    .setLength(length)
                    .setSha256(ByteString.copyFrom(
                            Hashing.sha256().hashBytes(content, offset, length).asBytes()));
        }
        return new SavedFile(file.build(), spool);
    }
}
