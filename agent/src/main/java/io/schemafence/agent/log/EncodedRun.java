package io.schemafence.agent.log;

import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.store.ObjectContent;
import java.util.List;
import java.util.Map;

/** A range of the log together with its bytes, so that every retry stores the same run. It has no key yet. */
record EncodedRun(LogRun range, List<DataEntry> entries, Map<String, ObjectContent> packs, List<LogMark> marks) {
    EncodedRun {
        entries = List.copyOf(entries);
        packs = Map.copyOf(packs);
        marks = List.copyOf(marks);
    }

    long getPackBytes() {
        return packs.values().stream().mapToLong(ObjectContent::getLength).sum();
    }
}
