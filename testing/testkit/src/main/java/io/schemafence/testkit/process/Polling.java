package io.schemafence.testkit.process;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Callable;

/** Waits for conditions, with a timeout long enough for an overloaded machine. */
public final class Polling {
    public static final Duration TIMEOUT = Duration.ofMinutes(10);

    private Polling() {}

    /** Returns when {@code condition} holds. An exception from the condition ends the wait. */
    public static void waitUntil(String description, Callable<Boolean> condition) {
        long deadline = System.nanoTime() + TIMEOUT.toNanos();
        while (!Unchecked.call(condition)) {
            checkState(System.nanoTime() - deadline < 0, "timeout after %s waiting until %s", TIMEOUT, description);
            Unchecked.run(() -> Thread.sleep(100));
        }
    }

    public static boolean isListening(String address, int port) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address, port), 1000);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
