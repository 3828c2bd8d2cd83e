package io.schemafence.acceptance.plugin;

import com.google.protobuf.Empty;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Stalls a capture as a hung disk would, by putting named pipes where its next spool files go. */
final class SpoolStall implements AutoCloseable {
    private static final int PIPE_COUNT = 200;

    private final List<Path> pipes;
    private final List<FileInputStream> readers = new ArrayList<>();
    private final CompletableFuture<PluginProbe.OpenSnapshot> snapshot;

    /** Returns once {@code createSnapshot}, which must capture more than a pipe holds, has begun to write. */
    SpoolStall(CassandraNode node, Supplier<PluginProbe.OpenSnapshot> createSnapshot) throws IOException {
        String instanceId = new PluginProbe(node)
                .client()
                .call(PluginMethods.GET_INFO, Empty.getDefaultInstance())
                .getInstanceId();
        Path directory =
                node.getDataDirectory().resolve("schemafence-plugin/spool").resolve(instanceId);
        pipes = IntStream.rangeClosed(1, PIPE_COUNT)
                .mapToObj(number -> directory.resolve(number + ".images"))
                .filter(Files::notExists)
                .collect(Collectors.toCollection(ArrayList::new));
        CommandResult.runCommand(
                        Stream.concat(Stream.of("mkfifo"), pipes.stream().map(Path::toString))
                                .toList(),
                        Map.of(),
                        Polling.TIMEOUT)
                .requireSuccess();
        for (Path pipe : pipes) {
            // Opening for reading alone would block until there is a writer.
            readers.add(new FileInputStream(new RandomAccessFile(pipe.toFile(), "rw").getFD()));
        }
        snapshot = CompletableFuture.supplyAsync(createSnapshot, task -> new Thread(task).start());
        Polling.waitUntil("the capture writes to a pipe", () -> snapshot.isDone() || drainPipes() > 0);
    }

    CompletableFuture<PluginProbe.OpenSnapshot> getSnapshot() {
        return snapshot;
    }

    /** Lets the capture finish. The bytes of its images are discarded. */
    PluginProbe.OpenSnapshot resumeCapture() throws IOException {
        while (!snapshot.isDone()) {
            drainPipes();
        }
        return snapshot.join();
    }

    private int drainPipes() throws IOException {
        int byteCount = 0;
        for (FileInputStream reader : readers) {
            byteCount += reader.read(new byte[reader.available()]);
        }
        return byteCount;
    }

    /** Makes the stalled write fail, and waits for the snapshot to end. */
    @Override
    public void close() throws IOException {
        for (FileInputStream reader : readers) {
            reader.close();
        }
        Polling.waitUntil("the snapshot ends", snapshot::isDone);
        deletePipes();
    }

    /** Lets other captures write files. The stalled one keeps its open pipe. */
    void deletePipes() throws IOException {
        for (Path pipe : pipes) {
            Files.deleteIfExists(pipe);
        }
        pipes.clear();
    }
}
