package io.schemafence.agent.log;

import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.format.LogRun;
import java.util.List;

/**
 * A range of the log together with its bytes, so that every retry stores the same run.
 *
 * @param entries their references name offsets in {@code extents}, and have no key yet
 */
record EncodedRun(LogRun range, List<DataEntry> entries, PagedBuffer extents, List<LogMark> marks)
        implements AutoCloseable {
    EncodedRun {
        entries = List.copyOf(entries);
        marks = List.copyOf(marks);
    }

    @Override
    public void close() {
        extents.close();
    }
}
