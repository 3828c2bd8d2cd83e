package io.schemafence.plugin.snapshot;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The threads that may still hold a write which was outside {@code Keyspace.writeOrder} when this was created. A thread
 * is removed once one sample of its stack shows no such write. Not thread-safe.
 */
final class WriterThreads {
    private static final String PACKAGE = "org\\.apache\\.cassandra\\.";

    /** Mutation reads durable_writes, and passes it to Keyspace. */
    private static final Pattern WRITE_FRAME =
            Pattern.compile(PACKAGE + "db\\.(Mutation|Keyspace)(\\.apply|\\.lambda\\$apply|\\$\\$Lambda).*");

    private static final Pattern ORDERED_FRAME =
            Pattern.compile(PACKAGE + "db\\.(commitlog\\.CommitLog\\.add|ColumnFamilyStore\\.apply)");

    private static final Pattern WORKER_FRAME = Pattern.compile(PACKAGE + "concurrent\\.SEPWorker\\.run");
    private static final Pattern TASK_FRAME =
            Pattern.compile(PACKAGE + "(batchlog|db|hints|index|io|net|repair|service|transport)\\..*");

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private long[] threadIds = threads.getAllThreadIds();

    /** Samples the remaining threads at a safepoint, and returns whether none is left. */
    boolean pollCompletion() {
        threadIds = Arrays.stream(threads.getThreadInfo(threadIds, Integer.MAX_VALUE))
                .filter(thread -> thread != null && mayHoldUnorderedWrite(thread))
                .mapToLong(ThreadInfo::getThreadId)
                .toArray();
        return threadIds.length == 0;
    }

    private static boolean mayHoldUnorderedWrite(ThreadInfo thread) {
        List<String> frames = Arrays.stream(thread.getStackTrace())
                .map(frame -> frame.getClassName() + "." + frame.getMethodName())
                .toList();
        if (hasFrame(frames, WRITE_FRAME)) {
            return !hasFrame(frames, ORDERED_FRAME);
        }
        // Such a worker may have taken a deferred write from its queue.
        return hasFrame(frames, WORKER_FRAME)
                && !hasFrame(frames, TASK_FRAME)
                && thread.getThreadState() != Thread.State.WAITING
                && thread.getThreadState() != Thread.State.TIMED_WAITING;
    }

    private static boolean hasFrame(List<String> frames, Pattern pattern) {
        return frames.stream().anyMatch(pattern.asMatchPredicate());
    }
}
