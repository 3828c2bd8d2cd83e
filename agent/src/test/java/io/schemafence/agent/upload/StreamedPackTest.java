package io.schemafence.agent.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.repository.pack.Extents;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamedPackTest {
    private Path file;
    private StreamedPack pack;

    @BeforeEach
    void createPack(@TempDir Path directory) throws IOException {
        DirectoryNode node = new DirectoryNode(directory, 1);
        node.writeSstable("large", Extents.MAX_LENGTH);
        DirectoryNode.Snapshot snapshot = node.createSnapshot();
        FileRange range = FileRange.startAt(
                new PendingEntry(
                        snapshot.describeEntries(snapshot.listHandles()).get(0)),
                0,
                0);
        file = range.getFile().path();
        pack = new StreamedPack(range, new SourceReader());
    }

    @Test
    void interleavedStreamsHaveTheSameContent() throws IOException {
        InputStream first = pack.openStream();
        ByteString start = ByteString.copyFrom(first.readNBytes(1000));
        byte[] second = pack.openStream().readAllBytes();

        assertThat((long) second.length).isEqualTo(pack.getLength());
        assertThat(Arrays.mismatch(start.concat(ByteString.readFrom(first)).toByteArray(), second))
                .isEqualTo(-1);
    }

    @Test
    void retryFailsBeforeItsEndIfTheBytesDifferWhileTheAttributesDoNot() throws IOException {
        ByteStreams.exhaust(pack.openStream());
        FileTime modifiedTime = Files.getLastModifiedTime(file);
        Files.write(file, new byte[100], StandardOpenOption.WRITE);
        Files.setLastModifiedTime(file, modifiedTime);

        assertThatThrownBy(() -> ByteStreams.exhaust(pack.openStream()))
                .hasMessageContaining("changed during the upload");
    }

    @Test
    void abandonedStreamCannotUseTheReader() {
        InputStream stream = pack.openStream();
        pack.close();

        assertThatThrownBy(stream::read).hasMessageContaining("abandoned");
    }
}
