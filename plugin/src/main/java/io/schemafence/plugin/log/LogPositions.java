package io.schemafence.plugin.log;

import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogPosition;

/**
 * The positions of one log. The high half counts segments from the log's first, and the low half is an offset in the
 * segment's content. A record's position is the end of its entry.
 *
 * @param firstSegmentId the ID that the first segment would have if the IDs up to the current one were consecutive
 */
record LogPositions(long firstSegmentId) {
    long encodePosition(long segmentId, int offset) {
        return ((segmentId - firstSegmentId) << Integer.SIZE) + offset;
    }

    long getSegmentId(long position) {
        return firstSegmentId + (position >>> Integer.SIZE);
    }

    int getOffset(long position) {
        return (int) position;
    }

    long readEnd() {
        CommitLogPosition end = CommitLog.instance.getCurrentPosition();
        return encodePosition(end.segmentId, end.position);
    }
}
