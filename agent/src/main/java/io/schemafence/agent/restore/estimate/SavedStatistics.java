package io.schemafence.agent.restore.estimate;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/** Reads one field of Statistics.db, so that a plan waits for the worker's start only if some cell has a TTL. */
final class SavedStatistics {
    /** Of the offset of the third part, STATS. The file starts with a count and a checksum, then each part's type and offset. */
    private static final int STATS_OFFSET_POSITION = 7 * Integer.BYTES;

    /** A commit log position, two timestamps, two deletion times and the minimum TTL. */
    private static final int BYTES_BEFORE_MAX_TTL = 12 + 2 * Long.BYTES + 3 * Integer.BYTES;

    private SavedStatistics() {}

    /** Returns false only if the SSTable's maximum TTL is 0. */
    static boolean mayHaveTtl(ByteString statistics) {
        ByteBuffer content = statistics.asReadOnlyByteBuffer().slice();
        try {
            int offset = content.getInt(STATS_OFFSET_POSITION);
            for (int histogram = 0; histogram < 2; histogram++) {
                offset += Integer.BYTES + 2 * Long.BYTES * content.getInt(offset);
            }
            return content.getInt(offset + BYTES_BEFORE_MAX_TTL) != 0;
        } catch (IndexOutOfBoundsException e) {
            return true;
        }
    }
}
