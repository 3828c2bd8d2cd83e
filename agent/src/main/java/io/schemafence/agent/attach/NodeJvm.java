package io.schemafence.agent.attach;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigInteger;
import java.net.ConnectException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A client of one HotSpot process's attach mechanism. Not thread-safe.
 *
 * <p>JDK 17's own client looks for the attach socket in the caller's {@code /tmp}, which is not the node's under
 * systemd's {@code PrivateTmp}, and makes the node print a thread dump at every attempt.
 */
final class NodeJvm {
    /** The remedy where the attach mechanism cannot work. */
    static final String JAVA_AGENT_REMEDY =
            "run `sudo schemafence javaagent` and restart the node, which then loads the plugin with -javaagent";

    private static final Duration LISTENER_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration LISTENER_POLL_INTERVAL = Duration.ofMillis(50);
    private static final int SIGQUIT_BIT = 2;
    private static final int ARGUMENT_COUNT = 3;

    private final long processId;
    private final Path processDirectory;
    private boolean signalUnanswered;

    NodeJvm(long processId) {
        this.processId = processId;
        processDirectory = Path.of("/proc", Long.toString(processId));
    }

    long getProcessId() {
        return processId;
    }

    /** Returns the path by which this process reaches the file that the node knows as {@code absolutePath}. */
    Path resolvePath(Path absolutePath) {
        return Path.of(processDirectory.toString(), "root", absolutePath.toString());
    }

    /** Returns the node's Java version, such as 17. */
    int readJavaVersion() throws IOException, InterruptedException {
        Properties properties = new Properties();
        properties.load(new StringReader(executeCommand("properties")));
        return Integer.parseInt(properties.getProperty("java.specification.version"));
    }

    /** Runs the {@code agentmain} method of {@code jar}, and returns whether it returned normally. */
    boolean loadAgent(Path jar, String arguments) throws IOException, InterruptedException {
        return executeCommand("load", "instrument", "false", jar + "=" + arguments)
                .equals("return code: 0");
    }

    /** A request is NUL-terminated strings: the protocol version, the command and three arguments. */
    private String executeCommand(String command, String... arguments) throws IOException, InterruptedException {
        String request = Stream.concat(Stream.of("1", command), Stream.of(arguments))
                .collect(Collectors.joining("\0", "", "\0".repeat(1 + ARGUMENT_COUNT - arguments.length)));
        try (SocketChannel channel = connect()) {
            Channels.newOutputStream(channel).write(request.getBytes(StandardCharsets.UTF_8));
            String reply = new String(Channels.newInputStream(channel).readAllBytes(), StandardCharsets.UTF_8);
            if (!reply.startsWith("0\n")) {
                throw new IOException("process %d refused attach command %s (%s); %s"
                        .formatted(processId, command, reply.strip().replace('\n', ' '), JAVA_AGENT_REMEDY));
            }
            return reply.substring(2).strip();
        }
    }

    private SocketChannel connect() throws IOException, InterruptedException {
        String innerProcessId = Iterables.getLast(readStatusField("NSpid"));
        Path socket = resolvePath(Path.of("/tmp", ".java_pid" + innerProcessId));
        Path requestFile = socket.resolveSibling(".attach_pid" + innerProcessId);
        long deadlineNanos = System.nanoTime() + LISTENER_TIMEOUT.toNanos();
        while (true) {
            try {
                checkOwner(socket);
                SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socket));
                signalUnanswered = false;
                Files.deleteIfExists(requestFile);
                return channel;
            } catch (NoSuchFileException | ConnectException e) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException(
                            "process %d has not opened its attach socket, and is not signalled again; unless it is paused, %s"
                                    .formatted(processId, JAVA_AGENT_REMEDY),
                            e);
                }
                requestListener(requestFile);
                Thread.sleep(LISTENER_POLL_INTERVAL.toMillis());
            }
        }
    }

    /** Any user can create a file in {@code /tmp}. */
    private void checkOwner(Path socket) throws IOException {
        if (!Files.getOwner(socket, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(processDirectory))) {
            throw new IOException(socket + " does not belong to Cassandra's user; delete it");
        }
    }

    /**
     * Sends SIGQUIT, unless an earlier one is unanswered. With {@code requestFile} present, the JVM opens its attach
     * socket in place of printing a thread dump. The file stays until then, because a paused node answers late.
     */
    private void requestListener(Path requestFile) throws IOException, InterruptedException {
        if (signalUnanswered) {
            return;
        }
        checkAttachable();
        Files.write(requestFile, new byte[0], StandardOpenOption.CREATE, LinkOption.NOFOLLOW_LINKS);
        int exitCode = new ProcessBuilder("sh", "-c", "kill -s QUIT " + processId)
                .inheritIO()
                .start()
                .waitFor();
        if (exitCode != 0) {
            throw new IOException("cannot signal process " + processId + "; " + JAVA_AGENT_REMEDY);
        }
        signalUnanswered = true;
    }

    private void checkAttachable() throws IOException {
        if (Files.readString(processDirectory.resolve("cmdline"), StandardCharsets.ISO_8859_1)
                .contains("\0-XX:+DisableAttachMechanism\0")) {
            throw new IOException(
                    "process " + processId + " runs with -XX:+DisableAttachMechanism; " + JAVA_AGENT_REMEDY);
        }
        if (!new BigInteger(readStatusField("SigCgt").get(0), 16).testBit(SIGQUIT_BIT)) {
            throw new IOException(
                    "process " + processId + " does not handle SIGQUIT, as with -Xrs; " + JAVA_AGENT_REMEDY);
        }
    }

    private List<String> readStatusField(String name) throws IOException {
        Path statusFile = processDirectory.resolve("status");
        return Files.readAllLines(statusFile).stream()
                .filter(line -> line.startsWith(name + ":"))
                .map(line -> Stream.of(line.split("\\s+")).skip(1).toList())
                .findFirst()
                .orElseThrow(() -> new IOException(statusFile + " has no field " + name + "; " + JAVA_AGENT_REMEDY));
    }
}
