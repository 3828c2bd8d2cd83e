package io.schemafence.testkit.cluster;

import static com.google.common.base.Preconditions.checkState;

import io.schemafence.testkit.process.Unchecked;
import java.io.BufferedReader;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** Suspends and runs the background tasks of one agent or manager, by their names. A restart of the process resumes all. */
public record TaskControl(Path socket) {
    /** Returns when the task is between two runs. It then runs only through {@link #runTask}. */
    public void suspendTask(String name) {
        sendCommand(ControlledTimer.Command.SUSPEND, name);
    }

    public void resumeTask(String name) {
        sendCommand(ControlledTimer.Command.RESUME, name);
    }

    /** Starts a run of the task without its delay, and returns when that has ended. Throws if it fails. */
    public void runTask(String name) {
        sendCommand(ControlledTimer.Command.RUN, name);
    }

    private void sendCommand(ControlledTimer.Command command, String name) {
        Unchecked.run(() -> {
            try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
                channel.write(StandardCharsets.UTF_8.encode(command + " " + name + "\n"));
                String error = new BufferedReader(Channels.newReader(channel, StandardCharsets.UTF_8)).readLine();
                checkState("".equals(error), "%s of task %s failed: %s", command, name, error);
            }
        });
    }
}
