package io.schemafence.testkit.cluster;

import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Optional;
import java.util.stream.IntStream;

/** A loopback subnet that no other cluster uses. The lock is a bound socket, which the kernel frees with the JVM. */
public final class SubnetReservation implements AutoCloseable {
    private static final int LOCK_PORT = 8479;

    private final String subnet;
    private final ServerSocket lock;

    private SubnetReservation(String subnet, ServerSocket lock) {
        this.subnet = subnet;
        this.lock = lock;
    }

    /** Reserves a subnet under the two octets in {@code SCHEMAFENCE_TEST_NETWORK}, by default 127.99. */
    public static SubnetReservation reserveSubnet() {
        String network = System.getenv().getOrDefault("SCHEMAFENCE_TEST_NETWORK", "127.99");
        return IntStream.range(100, 255)
                .mapToObj(octet -> tryReserve(network + "." + octet))
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("no subnet of " + network + " is free"));
    }

    private static Optional<SubnetReservation> tryReserve(String subnet) {
        // Processes that outlived the JVM that started them hold no lock.
        boolean inUse = IntStream.rangeClosed(1, 12)
                .anyMatch(host -> IntStream.of(
                                NodeSettings.Ports.DEFAULT.jmx(),
                                ServiceProcess.MANAGER_PORT,
                                ServiceProcess.AGENT_PORT)
                        .anyMatch(port -> Polling.isListening(subnet + "." + host, port)));
        try {
            return inUse
                    ? Optional.empty()
                    : Optional.of(new SubnetReservation(
                            subnet, new ServerSocket(LOCK_PORT, 1, InetAddress.getByName(subnet + ".254"))));
        } catch (BindException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String getSubnet() {
        return subnet;
    }

    @Override
    public void close() {
        Unchecked.run(lock::close);
    }
}
