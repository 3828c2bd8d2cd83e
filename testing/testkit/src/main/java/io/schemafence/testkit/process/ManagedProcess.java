package io.schemafence.testkit.process;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/**
 * A background process whose identity is recorded in a directory, so that any JVM can find and signal it.
 *
 * <p>The record holds the process ID and the kernel's start time: a process that reuses the ID is never signalled.
 */
public abstract class ManagedProcess {
    private static final int STATE_FIELD = 0;
    private static final int THREAD_COUNT_FIELD = 17;
    private static final int START_TIME_FIELD = 19;
    private static final int LOG_TAIL_LENGTH = 4000;
    private static final int MAX_START_RETRY_COUNT = 5;

    private final String name;
    private final Path directory;
    private UnaryOperator<List<String>> commandMapper = UnaryOperator.identity();

    protected ManagedProcess(String name, Path directory) {
        this.name = name;
        this.directory = directory;
    }

    /** Writes the files that the process reads at start-up, and returns its command line. */
    protected abstract List<String> prepareCommand() throws IOException;

    /** Returns whether the process serves requests. */
    protected abstract boolean isReady();

    /** Returns whether the process exited during its start for a known cause that another start may avoid. */
    protected boolean isStartRetryable() {
        return false;
    }

    /** Returns the variables to add to this JVM's environment. */
    protected Map<String, String> getEnvironment() {
        return Map.of();
    }

    /** Rewrites the command line from the next start by this object, for example to select a JDK or a namespace. */
    public final synchronized void setCommandMapper(UnaryOperator<List<String>> mapper) {
        commandMapper = mapper;
    }

    /** Starts the process in its own session unless it is running, and returns without waiting. */
    public final synchronized void launch() {
        if (isRunning()) {
            return;
        }
        Unchecked.run(() -> {
            Files.createDirectories(directory);
            List<String> command = new ArrayList<>(List.of("setsid"));
            command.addAll(commandMapper.apply(prepareCommand()));
            ProcessBuilder builder = new ProcessBuilder(command)
                    .directory(directory.toFile())
                    .redirectInput(new File("/dev/null"))
                    .redirectErrorStream(true)
                    .redirectOutput(
                            ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
            builder.environment().put("MALLOC_ARENA_MAX", "2");
            builder.environment().putAll(getEnvironment());
            long pid = builder.start().pid();
            Files.writeString(getPidFile(), pid + " " + readStartTime(pid).orElse("exited"));
        });
    }

    /** Waits until the process serves requests, and throws with the end of its log if it exits first. */
    public final void awaitReady() {
        AtomicInteger retryCount = new AtomicInteger();
        Polling.waitUntil(name + " is ready (log: " + getLogFile() + ")", () -> {
            if (!isRunning()) {
                if (!isStartRetryable() || retryCount.incrementAndGet() > MAX_START_RETRY_COUNT) {
                    throw new IllegalStateException(name + " exited. End of " + getLogFile() + ":\n" + readLogTail());
                }
                launch();
            }
            return isReady();
        });
    }

    /** Starts the process unless it is running, and waits until it is ready. */
    public final void start() {
        launch();
        awaitReady();
    }

    /** Sends SIGKILL and waits for the exit. Does nothing if the process is not running. */
    public final void kill() {
        findPid().flatMap(ProcessHandle::of).ifPresent(ProcessHandle::destroyForcibly);
        Polling.waitUntil(name + " has exited", () -> !isRunning());
    }

    /** Sends SIGTERM, then SIGKILL after 60 s, and waits for the exit. */
    public final void stop() {
        findPid().flatMap(ProcessHandle::of).ifPresent(ProcessHandle::destroy);
        resume();
        Instant deadline = Instant.now().plusSeconds(60);
        Polling.waitUntil(
                name + " has exited", () -> !isRunning() || Instant.now().isAfter(deadline));
        kill();
    }

    /** Sends SIGSTOP. */
    public final void pause() {
        long pid = findPid().orElseThrow(() -> new IllegalStateException(name + " is not running"));
        sendSignal("STOP", pid).requireSuccess();
    }

    /** Sends SIGCONT. Does nothing if the process is not running. */
    public final void resume() {
        findPid().ifPresent(pid -> sendSignal("CONT", pid));
    }

    public final boolean isPaused() {
        return findPid()
                .flatMap(ManagedProcess::readStatFields)
                .filter(fields -> fields.get(STATE_FIELD).equals("T"))
                .isPresent();
    }

    public final boolean isRunning() {
        return findPid().isPresent();
    }

    /** Returns the process ID if the recorded process is running or paused. */
    public final synchronized Optional<Long> findPid() {
        if (!Files.exists(getPidFile())) {
            return Optional.empty();
        }
        String[] fields = Unchecked.call(() -> Files.readString(getPidFile())).split(" ");
        long pid = Long.parseLong(fields[0]);
        return readStartTime(pid).filter(fields[1]::equals).map(startTime -> pid);
    }

    public final Path getDirectory() {
        return directory;
    }

    /** Returns the file that receives stdout and stderr, across restarts. */
    public final Path getLogFile() {
        return directory.resolve("output.log");
    }

    public final String readLog() {
        return Files.exists(getLogFile())
                ? new String(Unchecked.call(() -> Files.readAllBytes(getLogFile())), StandardCharsets.UTF_8)
                : "";
    }

    public final String readLogTail() {
        String log = readLog();
        return log.substring(Math.max(0, log.length() - LOG_TAIL_LENGTH));
    }

    @Override
    public final String toString() {
        return name;
    }

    private Path getPidFile() {
        return directory.resolve("process.pid");
    }

    private static CommandResult sendSignal(String signal, long pid) {
        return CommandResult.runCommand(List.of("sh", "-c", "kill -" + signal + " " + pid), Map.of(), Polling.TIMEOUT);
    }

    /** Reads /proc, because {@link ProcessHandle#isAlive} is true for a zombie, which a container may never reap. */
    private static Optional<String> readStartTime(long pid) {
        return readStatFields(pid)
                .filter(fields -> !fields.get(STATE_FIELD).equals("Z")
                        || !fields.get(THREAD_COUNT_FIELD).equals("1"))
                .map(fields -> fields.get(START_TIME_FIELD));
    }

    private static Optional<List<String>> readStatFields(long pid) {
        try {
            String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
            return Optional.of(List.of(stat.substring(stat.lastIndexOf(')') + 2).split(" ")));
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
