package io.schemafence.agent.source;

import io.schemafence.protocol.id.TableId;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** The entries that one snapshot attempt holds on the node. Implementations are thread-safe. */
public interface SnapshotSource {
    /** Returns the scope of the handles. Within one scope, a handle that occurs in two snapshots has the same content. */
    String getHandleScope();

    /** Returns one handle for each entry. Those of one table are consecutive. */
    List<Long> listHandles();

    /** Returns every selected table, also one without entries. */
    Set<TableId> listTableIds();

    /** Returns the entries of {@code handles}, none of which was released, with their files as they are now. */
    List<SourceEntry> describeEntries(List<Long> handles) throws IOException;

    /** Lets the node delete the files of {@code handles}. */
    void releaseEntries(List<Long> handles);

    /** Keeps later snapshots from reusing this one's memtable images, if the source has any. */
    default void discardImages() {}
}
