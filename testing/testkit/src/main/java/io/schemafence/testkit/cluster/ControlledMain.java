package io.schemafence.testkit.cluster;

import io.schemafence.protocol.task.BackgroundTasks;
import io.schemafence.testkit.process.Unchecked;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Runs another main class, and serves a {@link TaskControl} beside it. */
public final class ControlledMain {
    private ControlledMain() {}

    /** The arguments are the socket's path, the main class, and that one's arguments. */
    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
        ControlledTimer timer = new ControlledTimer();
        BackgroundTasks.setTimer(timer);
        Files.deleteIfExists(Path.of(arguments[0]));
        ServerSocketChannel server =
                ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(UnixDomainSocketAddress.of(arguments[0]));
        Thread thread = new Thread(() -> Unchecked.run(() -> serveCommands(server, timer)), "task-control");
        thread.setDaemon(true);
        thread.start();
        Class.forName(arguments[1]).getMethod("main", String[].class).invoke(null, (Object)
                Arrays.copyOfRange(arguments, 2, arguments.length));
    }

    private static void serveCommands(ServerSocketChannel server, ControlledTimer timer)
            throws IOException, InterruptedException {
        while (server.isOpen()) {
            try (SocketChannel channel = server.accept()) {
                String[] words = new BufferedReader(Channels.newReader(channel, StandardCharsets.UTF_8))
                        .readLine()
                        .split(" ");
                String error = timer.executeCommand(ControlledTimer.Command.valueOf(words[0]), words[1]);
                channel.write(StandardCharsets.UTF_8.encode(error + "\n"));
            }
        }
    }
}
