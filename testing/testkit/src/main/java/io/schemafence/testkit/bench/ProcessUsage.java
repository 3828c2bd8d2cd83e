package io.schemafence.testkit.bench;

import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Reads the resource usage of processes from Linux's /proc. */
public final class ProcessUsage {
    static final double CLOCK_TICKS_PER_SECOND = 100;
    private static final int USER_TIME_FIELD = 13;
    private static final int CHILD_USER_TIME_FIELD = 15;

    private ProcessUsage() {}

    /** Returns the CPU time of the process and of its children, such as an agent's SSTable worker. */
    public static double getCpuSeconds(ManagedProcess process) {
        long pid = process.findPid().orElseThrow();
        long runningChildrenMillis = ProcessHandle.of(pid)
                .orElseThrow()
                .children()
                .flatMap(child -> child.info().totalCpuDuration().stream())
                .mapToLong(Duration::toMillis)
                .sum();
        return readCpuSeconds(pid, USER_TIME_FIELD)
                + readCpuSeconds(pid, CHILD_USER_TIME_FIELD)
                + (double) runningChildrenMillis / 1000;
    }

    /** Returns the CPU time of this JVM's child processes that have ended. */
    static double getEndedChildrenCpuSeconds() {
        return readCpuSeconds(ProcessHandle.current().pid(), CHILD_USER_TIME_FIELD);
    }

    public static double getPeakResidentMebibytes(ManagedProcess process) {
        return readCounter(process, "status", "VmHWM:") / 1024.0;
    }

    /** Returns the bytes that the process has read from files and sockets, also from the page cache. */
    static long getReadBytes(ManagedProcess process) {
        return readCounter(process, "io", "rchar:");
    }

    private static long readCounter(ManagedProcess process, String fileName, String label) {
        String line = readFile(process.findPid().orElseThrow(), fileName)
                .lines()
                .filter(text -> text.startsWith(label))
                .findFirst()
                .orElseThrow();
        return Long.parseLong(line.replaceAll("[^0-9]", ""));
    }

    /** Returns the time for which the process's JVM has stopped for garbage collections. */
    public static double getGarbageCollectionSeconds(ManagedProcess process) {
        String jstat = Path.of(Installation.getJavaExecutable())
                .resolveSibling("jstat")
                .toString();
        String table = CommandResult.runCommand(
                        List.of(
                                jstat,
                                "-J-Duser.language=en",
                                "-gcutil",
                                process.findPid().orElseThrow().toString()),
                        Map.of(),
                        Polling.TIMEOUT)
                .requireSuccess()
                .stdout()
                .strip();
        return Double.parseDouble(table.substring(table.lastIndexOf(' ') + 1));
    }

    /** Returns the user and system time in the text of a {@code stat} file. */
    static double parseCpuSeconds(String stat) {
        return parseCpuSeconds(stat, USER_TIME_FIELD);
    }

    private static double readCpuSeconds(long pid, int userTimeField) {
        return parseCpuSeconds(readFile(pid, "stat"), userTimeField);
    }

    private static double parseCpuSeconds(String stat, int userTimeField) {
        // The second field is a name in parentheses, which can have spaces.
        String[] fields = stat.replaceFirst("\\(.*\\)", "name").split(" ");
        return (Long.parseLong(fields[userTimeField]) + Long.parseLong(fields[userTimeField + 1]))
                / CLOCK_TICKS_PER_SECOND;
    }

    private static String readFile(long pid, String name) {
        return Unchecked.call(() -> Files.readString(Path.of("/proc", Long.toString(pid), name)));
    }
}
