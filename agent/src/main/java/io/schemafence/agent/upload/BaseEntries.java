package io.schemafence.agent.upload;

import io.schemafence.agent.reuse.EntrySet;
import io.schemafence.protocol.format.DataEntry;
import java.util.List;

/**
 * The entries of an upload's result that its snapshot does not pin.
 *
 * @param reused stored entries, whose packs the caller has checked; the upload may move them to other segments and to pack copies
 * @param created new entries of kind {@code TABLE_BASE}
 */
public record BaseEntries(EntrySet reused, List<DataEntry> created) {
    public static final BaseEntries NONE = new BaseEntries(EntrySet.EMPTY, List.of());
}
