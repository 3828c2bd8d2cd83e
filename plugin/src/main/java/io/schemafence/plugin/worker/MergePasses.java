package io.schemafence.plugin.worker;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** The temporary files of the merges that precede a request's last one. */
final class MergePasses implements Closeable {
    /** A pass holds about two rows of each of its inputs, in a heap of five times this size. */
    private static final long MAX_PASS_BYTES = 256L << 20;

    private static final long SOURCE_BUFFER_BYTES = 512 << 10;

    private final Path directory;
    private final TableLayout layout;
    private final Closer spillFiles = Closer.create();

    MergePasses(Path directory, TableLayout layout) {
        this.directory = directory;
        this.layout = layout;
    }

    /** Merges groups of sources into temporary files, until the largest rows of those that remain fit in the heap. */
    List<MergeSource> reduceSources(List<MergeSource> sources) throws IOException {
        Queue<MergeSource> remaining = new ArrayDeque<>(sources);
        while (true) {
            List<MergeSource> group = new ArrayList<>();
            long groupBytes = 0;
            while (!remaining.isEmpty()) {
                groupBytes += SOURCE_BUFFER_BYTES
                        + Math.min(MAX_PASS_BYTES, remaining.element().source().getMaxRowBytes());
                if (groupBytes > MAX_PASS_BYTES && group.size() >= 2) {
                    break;
                }
                group.add(remaining.remove());
            }
            if (remaining.isEmpty()) {
                return group;
            }
            PartitionMerge merge = new PartitionMerge(group);
            SpillFile file = createSpillFile(merge);
            merge.mergePartitions(file::appendPartition);
            remaining.add(file.finishWriting());
        }
    }

    /** Returns an empty file for some or all of the rows of {@code merge}. */
    SpillFile createSpillFile(PartitionMerge merge) throws IOException {
        return spillFiles.register(new SpillFile(directory, layout, merge.getEncodingStats()));
    }

    /** Deletes the files. */
    @Override
    public void close() throws IOException {
        spillFiles.close();
    }
}
