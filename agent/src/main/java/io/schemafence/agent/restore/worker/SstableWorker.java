package io.schemafence.agent.restore.worker;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import io.schemafence.protocol.format.KeyStrings;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.DecodeGrantsRequest;
import io.schemafence.protocol.plugin.DecodeKeyStringsRequest;
import io.schemafence.protocol.plugin.ExpiredCells;
import io.schemafence.protocol.plugin.ExpiredCellsRequest;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethod;
import io.schemafence.protocol.plugin.WorkerMethods;
import io.schemafence.protocol.schema.Grants;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs everything that decodes a saved file in a child process, so that no file can exhaust or crash a node or an agent.
 * The process starts on demand, is replaced when it exits or hangs, and ends when it is idle. Thread-safe.
 */
public final class SstableWorker implements Closeable {
    /** More than the cores of a small node, because building a small SSTable mostly waits for syncs. */
    public static final int MAX_BUILD_COUNT = 8;

    /** Merges of fragments have their own limit, because other builds can wait for the store for minutes. */
    public static final int MAX_REDUCE_COUNT =
            Ints.constrainToRange(Runtime.getRuntime().availableProcessors(), MAX_BUILD_COUNT, 16);

    private static final Logger LOG = LoggerFactory.getLogger(SstableWorker.class);

    /** A merge takes as long as its data and the rate limit need. The call fails at once if the worker exits. */
    private static final Duration BUILD_TIMEOUT = Duration.ofDays(2);

    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration SUPERVISION_INTERVAL = Duration.ofSeconds(10);

    private final Path directory;
    private final Supplier<WorkerCommand> command;
    private final Semaphore builds = new Semaphore(MAX_BUILD_COUNT, true);
    private final Semaphore reductions = new Semaphore(MAX_REDUCE_COUNT, true);
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
            .setNameFormat("restore-worker")
            .setDaemon(true)
            .build());
    private final Stopwatch idleTime = Stopwatch.createStarted();
    private @Nullable WorkerProcess process;
    private int callCount;

    /** Starts no process yet. {@code directory} has a short path, and is deleted by {@link #close}. */
    public SstableWorker(Path directory, Supplier<WorkerCommand> command) {
        this.directory = directory.toAbsolutePath();
        this.command = command;
        var unused = timer.scheduleWithFixedDelay(
                this::superviseProcess,
                SUPERVISION_INTERVAL.toSeconds(),
                SUPERVISION_INTERVAL.toSeconds(),
                TimeUnit.SECONDS);
    }

    /** Launches the process unless it runs, so that it starts while the caller prepares its first call. */
    public void launchProcess() throws IOException {
        var unused = beginCall();
        endCall();
    }

    /** Returns an existing directory for the sockets from which the worker reads. */
    public Path getSocketDirectory() throws IOException {
        return Files.createDirectories(directory);
    }

    /**
     * Runs a build. One with {@code limit_memory} runs alone, so it has the whole heap and no other build can end it.
     *
     * @throws WorkerExitException if the process ends meanwhile
     */
    public BuildResult buildSstables(BuildSstableRequest request) throws IOException, InterruptedException {
        boolean isAlone = request.getLimitMemory();
        boolean isReduction = request.getInputsList().stream().anyMatch(MergeInput::hasSeries);
        try (Closeable buildPermits = acquirePermits(builds, isAlone ? MAX_BUILD_COUNT : isReduction ? 0 : 1);
                Closeable reducePermits =
                        acquirePermits(reductions, isAlone ? MAX_REDUCE_COUNT : isReduction ? 1 : 0)) {
            return callMethod(WorkerMethods.BUILD_SSTABLES, request, BUILD_TIMEOUT);
        }
    }

    public Grants decodeGrants(DecodeGrantsRequest request) throws IOException {
        return callMethod(WorkerMethods.DECODE_GRANTS, request, CALL_TIMEOUT);
    }

    public KeyStrings decodeKeyStrings(DecodeKeyStringsRequest request) throws IOException {
        return callMethod(WorkerMethods.DECODE_KEY_STRINGS, request, CALL_TIMEOUT);
    }

    public ExpiredCells countExpiredCells(ExpiredCellsRequest request) throws IOException {
        return callMethod(WorkerMethods.COUNT_EXPIRED_CELLS, request, CALL_TIMEOUT);
    }

    @Override
    public synchronized void close() throws IOException {
        timer.shutdownNow();
        stopProcess();
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static Closeable acquirePermits(Semaphore permits, int count) throws InterruptedException {
        // A fair semaphore queues a request for no permits too.
        if (count > 0) {
            permits.acquire(count);
        }
        return () -> permits.release(count);
    }

    private <Q extends MessageLite, R extends MessageLite> R callMethod(
            PluginMethod<Q, R> method, Q request, Duration timeout) throws IOException {
        WorkerProcess callee = beginCall();
        try {
            return callee.callMethod(method, request, timeout);
        } finally {
            endCall();
        }
    }

    private synchronized WorkerProcess beginCall() throws IOException {
        if (timer.isShutdown()) {
            throw new IOException("The SSTable worker has been stopped");
        }
        if (process == null || !process.isAlive()) {
            process = new WorkerProcess(command.get(), directory.resolve("jvm"));
        }
        callCount++;
        return process;
    }

    private synchronized void endCall() {
        callCount--;
        idleTime.reset().start();
    }

    private synchronized void stopProcess() {
        if (process != null) {
            process.killProcess();
            process = null;
        }
    }

    private void superviseProcess() {
        WorkerProcess current;
        synchronized (this) {
            if (callCount == 0 && idleTime.elapsed().compareTo(IDLE_TIMEOUT) > 0) {
                stopProcess();
            }
            current = process;
        }
        if (current != null && current.isAlive()) {
            try {
                current.callMethod(WorkerMethods.PING, Empty.getDefaultInstance(), CALL_TIMEOUT);
            } catch (IOException | PluginException e) {
                LOG.warn("Replacing the SSTable worker, which does not answer: {}", e.getMessage());
                current.killProcess();
            }
        }
    }
}
