package io.schemafence.plugin.replica;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.schemafence.plugin.node.PluginDirectory;
import io.schemafence.plugin.node.PluginThreads;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.cassandra.io.util.FileUtils;

/**
 * A file of length-delimited records. An appended record outlasts a crash of the process at once, and one of the machine
 * after {@link #syncRecords}. A file that would lack a record is deleted. Thread-safe, with one rewrite at a time.
 */
public final class RecordFile implements AutoCloseable {
    private static final long MIN_REWRITE_BYTES = 1 << 20;

    /** The file and, while that is being rewritten, its replacement. Empty until the first rewrite. */
    private final List<FileOutputStream> outputs = new CopyOnWriteArrayList<>();

    private final Path file;
    private long bytesUntilRewrite;

    public RecordFile(Path file) {
        this.file = file;
    }

    /** Reads no record from an absent file, and ignores a last record that a crash has cut short. */
    public static <T> void readRecords(Path file, Parser<T> parser, Consumer<T> consumer) throws IOException {
        if (Files.exists(file)) {
            try (InputStream input = Files.newInputStream(file)) {
                // parseDelimitedFrom would accept a record that is cut short between two fields.
                CodedInputStream records = CodedInputStream.newInstance(input);
                while (!records.isAtEnd()) {
                    consumer.accept(parser.parseFrom(records.readByteArray()));
                    records.resetSizeCounter();
                }
            } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
                PluginThreads.logFailure("File " + file + " ends with an incomplete record", e);
            }
        }
    }

    /** Never throws, since the thread may be Cassandra's. The rewrite reports a failure that lasts. */
    public synchronized void appendRecord(MessageLite record) {
        bytesUntilRewrite -= record.getSerializedSize();
        try {
            for (FileOutputStream output : outputs) {
                record.writeDelimitedTo(output);
            }
        } catch (IOException e) {
            discardFile();
        }
    }

    /** Delays no append. */
    public void syncRecords() {
        for (FileOutputStream output : outputs) {
            try {
                output.getFD().sync();
            } catch (IOException e) {
                if (outputs.contains(output)) {
                    discardFile();
                }
            }
        }
    }

    /** Deletes the file until the next rewrite. */
    public synchronized void discardFile() {
        close();
        PluginDirectory.deleteTemporaryFile(file);
    }

    /** Returns whether the file is not open, or has grown. */
    public synchronized boolean needsRewrite() {
        return outputs.isEmpty() || bytesUntilRewrite <= 0;
    }

    /** Replaces the file by the records that {@code appendState} and any other thread append from now on. */
    public void rewriteFile(Runnable appendState) throws IOException {
        FileOutputStream replacement = LedgerFiles.openReplacement(file);
        try {
            outputs.add(replacement);
            appendState.run();
            // If a write has failed, the stream is closed and this throws.
            LedgerFiles.commitReplacement(file, replacement);
        } catch (IOException | RuntimeException e) {
            closeOutputs(replacement::equals);
            throw e;
        }
        synchronized (this) {
            closeOutputs(output -> !output.equals(replacement));
            if (outputs.isEmpty()) {
                discardFile();
            } else {
                bytesUntilRewrite = Math.max(MIN_REWRITE_BYTES, Files.size(file));
            }
        }
    }

    private synchronized void closeOutputs(Predicate<FileOutputStream> isSelected) {
        List<FileOutputStream> selected = outputs.stream().filter(isSelected).toList();
        outputs.removeAll(selected);
        selected.forEach(FileUtils::closeQuietly);
    }

    @Override
    public void close() {
        closeOutputs(output -> true);
    }
}
