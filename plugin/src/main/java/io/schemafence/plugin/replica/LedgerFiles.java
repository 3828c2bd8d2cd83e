package io.schemafence.plugin.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.schemafence.plugin.node.PluginThreads;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;

/** Reads and replaces files that hold one message. */
public final class LedgerFiles {
    private LedgerFiles() {}

    /** Returns the empty message if the file does not exist, and no message if the file is corrupt. */
    static <T> Optional<T> readMessage(Path file, Parser<T> parser) throws IOException {
        try {
            return Optional.of(parser.parseFrom(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]));
        } catch (InvalidProtocolBufferException e) {
            PluginThreads.logFailure("File " + file + " is corrupt", e);
            return Optional.empty();
        }
    }

    static void writeMessage(Path file, MessageLite message) throws IOException {
        replaceFile(file, message.toByteArray());
    }

    /** Replaces the file atomically and durably. */
    public static void replaceFile(Path file, byte[] content) throws IOException {
        try (FileOutputStream output = openReplacement(file)) {
            output.write(content);
            commitReplacement(file, output);
        }
    }

    /** Unlike a channel, the stream survives an interrupt of a Cassandra thread that writes to it. */
    static FileOutputStream openReplacement(Path file) throws IOException {
        return new FileOutputStream(getReplacementPath(file).toFile());
    }

    /** Makes what {@link #openReplacement} opened the content of {@code file}. The stream stays open. */
    static void commitReplacement(Path file, FileOutputStream output) throws IOException {
        output.getFD().sync();
        Files.move(getReplacementPath(file), file, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel directory = FileChannel.open(file.getParent())) {
            directory.force(true);
        }
    }

    private static Path getReplacementPath(Path file) {
        return file.resolveSibling(file.getFileName() + ".new");
    }
}
