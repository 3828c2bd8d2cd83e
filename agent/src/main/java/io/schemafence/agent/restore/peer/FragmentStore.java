package io.schemafence.agent.restore.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.schemafence.protocol.agent.ReadFragmentsRequest;
import io.schemafence.protocol.input.InvalidInputException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The fragment files that peers may read. Each has a random ID, so no request can name a path. Thread-safe. */
public final class FragmentStore {
    private final Map<Long, Path> files = new ConcurrentHashMap<>();
    private final SecureRandom random = new SecureRandom();

    /** Returns the ID under which {@code file} is served. */
    public long registerFile(Path file) {
        long fileId = random.nextLong();
        files.put(fileId, file);
        return fileId;
    }

    public void unregisterFile(long fileId) {
        files.remove(fileId);
    }

    /** Returns the concatenation of the requested byte ranges. Adjacent ones share a read. */
    public ByteString readRanges(ReadFragmentsRequest request) {
        byte[] bytes = new byte[sumLengths(request)];
        int position = 0;
        for (int index = 0; index < request.getFileIdsCount(); ) {
            long fileId = request.getFileIds(index);
            Path path = files.get(fileId);
            if (path == null) {
                throw Status.NOT_FOUND
                        .withDescription("No fragment file has the ID " + fileId)
                        .asRuntimeException();
            }
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
                while (index < request.getFileIdsCount() && request.getFileIds(index) == fileId) {
                    long offset = request.getOffsets(index);
                    int length = request.getLengths(index++);
                    while (index < request.getFileIdsCount()
                            && request.getFileIds(index) == fileId
                            && request.getOffsets(index) == offset + length) {
                        length += request.getLengths(index++);
                    }
                    file.seek(offset);
                    file.readFully(bytes, position, length);
                    position += length;
                }
            } catch (IOException e) {
                throw (files.containsKey(fileId) ? Status.DATA_LOSS : Status.NOT_FOUND)
                        .withDescription("Cannot read the fragment file " + fileId + ": " + e)
                        .asRuntimeException();
            }
        }
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** Returns the size of the answer to {@code request}, and throws {@link InvalidInputException} if that is malformed. */
    static int sumLengths(ReadFragmentsRequest request) {
        InvalidInputException.checkInput(
                request.getOffsetsCount() == request.getFileIdsCount()
                        && request.getLengthsCount() == request.getFileIdsCount(),
                "file_ids, offsets and lengths must have the same size");
        long totalBytes = 0;
        for (int index = 0; index < request.getFileIdsCount(); index++) {
            InvalidInputException.checkInput(
                    request.getOffsets(index) >= 0 && request.getLengths(index) > 0,
                    "offsets must not be negative, and lengths must be positive");
            totalBytes += request.getLengths(index);
        }
        InvalidInputException.checkInput(
                totalBytes <= PeerListener.MAX_READ_BYTES,
                "lengths add up to %s, but the limit is %s",
                totalBytes,
                PeerListener.MAX_READ_BYTES);
        return (int) totalBytes;
    }
}
