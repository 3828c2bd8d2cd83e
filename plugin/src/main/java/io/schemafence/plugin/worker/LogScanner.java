package io.schemafence.plugin.worker;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.schemafence.protocol.log.LogRecords;
import io.schemafence.protocol.plugin.LogInput;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import java.io.EOFException;
import java.io.IOException;
import java.util.Optional;

/** Reads the updates of one log input that have positions in (replay_from, cut_position], in the log's order. */
final class LogScanner {
    private final int inputIndex;
    private final LogInput log;
    private final FileInput data;
    private LogRecords.Reader records = new LogRecords.Reader(ByteString.EMPTY.newCodedInput());
    private int fileIndex = -1;

    LogScanner(InputFiles files, int inputIndex, MergeInput input) {
        this.inputIndex = inputIndex;
        log = input.getLog();
        data = FileInput.openForScan(files, input.getFilesOrThrow(SstableComponents.DATA), 0);
    }

    /** Returns empty after the last file, and throws if the input ends before that. */
    Optional<LogUpdate> readUpdate() throws IOException {
        while (true) {
            Optional<LogRecords.LogRecord> next = records.readRecord();
            if (next.isPresent()) {
                long position = next.get().position().value();
                if (position > log.getReplayFrom() && position <= log.getCutPosition()) {
                    return Optional.of(new LogUpdate(
                            inputIndex,
                            log.getMessagingVersions(fileIndex),
                            next.get().update().toByteArray()));
                }
            } else if (fileIndex + 1 < log.getFileSizesCount()) {
                fileIndex++;
                records = new LogRecords.Reader(
                        CodedInputStream.newInstance(ByteStreams.limit(data, log.getFileSizes(fileIndex))));
            } else {
                long expectedBytes = log.getFileSizesList().stream()
                        .mapToLong(Long::longValue)
                        .sum();
                if (data.getOffset() != expectedBytes || !data.isAtEnd()) {
                    throw new EOFException(
                            "The length of the log differs from the " + expectedBytes + " bytes of its files");
                }
                return Optional.empty();
            }
        }
    }
}
