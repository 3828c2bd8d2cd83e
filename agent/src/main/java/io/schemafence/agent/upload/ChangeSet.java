package io.schemafence.agent.upload;

import io.schemafence.agent.reuse.EntrySet;
import io.schemafence.agent.source.SourceEntry;
import java.util.List;
import java.util.Map;

/**
 * A snapshot's entries, divided by whether the repository holds them.
 *
 * @param unchanged the entries that the new manifest references where they are, those of reused bases too
 * @param changedHandles the other entries, in the snapshot's order
 * @param changedBytes the size of their files, some of which may be stored already
 * @param newBytes the part of {@code changedBytes} that is not due to vanished packs
 * @param describedEntries some of those entries by handle, which saves describing them again
 */
record ChangeSet(
        EntrySet unchanged,
        List<Long> changedHandles,
        long changedBytes,
        long newBytes,
        Map<Long, SourceEntry> describedEntries) {}
