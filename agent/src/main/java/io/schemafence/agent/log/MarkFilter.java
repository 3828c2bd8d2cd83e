package io.schemafence.agent.log;

import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.log.ReadLogResponse;
import java.util.ArrayList;
import java.util.List;

/** Omits the marks of one log that follow neither a record nor a new epoch, so that an idle log stores nothing. Not thread-safe. */
final class MarkFilter {
    private LogMark previous = LogMark.getDefaultInstance();
    private long lastRecordBound;

    /** Takes each response in order, and returns its marks that are needed. */
    List<LogMark> selectMarks(ReadLogResponse response) {
        if (!response.getRecords().isEmpty()) {
            lastRecordBound = response.getEnd();
        }
        List<LogMark> selected = new ArrayList<>();
        List<LogMark> marks = response.getMarksList();
        for (int i = 0; i < marks.size(); i++) {
            LogMark mark = marks.get(i);
            boolean endsEpoch = i + 1 < marks.size() && marks.get(i + 1).getEpoch() != mark.getEpoch();
            if (previous.getPosition() <= lastRecordBound || previous.getEpoch() != mark.getEpoch() || endsEpoch) {
                selected.add(mark);
            }
            previous = mark;
        }
        return selected;
    }
}
