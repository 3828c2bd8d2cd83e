package io.schemafence.testkit.fault;

import com.google.common.base.Splitter;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells local clients apart by Linux's /proc, because all of them connect from the same loopback address. */
final class SocketOwners {
    private static final int LOCAL_ADDRESS_FIELD = 1;
    private static final int REMOTE_ADDRESS_FIELD = 2;
    private static final int INODE_FIELD = 9;

    private SocketOwners() {}

    /** Returns whether the process with {@code pid} has opened the connection that {@code accepted} has accepted. */
    static boolean ownsOtherEnd(long pid, Socket accepted) {
        Set<String> links = Stream.of("tcp", "tcp6")
                .map(name -> Path.of("/proc/net", name))
                .filter(Files::exists)
                .flatMap(table -> Unchecked.call(() -> Files.readAllLines(table)).stream())
                .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
                .filter(fields -> hasPort(fields, LOCAL_ADDRESS_FIELD, accepted.getPort())
                        && hasPort(fields, REMOTE_ADDRESS_FIELD, accepted.getLocalPort()))
                .map(fields -> "socket:[" + fields.get(INODE_FIELD) + "]")
                .collect(Collectors.toSet());
        return Unchecked.call(() -> {
            try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
                return descriptors.map(SocketOwners::readLink).anyMatch(links::contains);
            } catch (NoSuchFileException e) {
                return false;
            }
        });
    }

    private static boolean hasPort(List<String> fields, int index, int port) {
        return fields.get(index).endsWith(String.format(Locale.ROOT, ":%04X", port));
    }

    /** Returns an empty string for a descriptor that has been closed meanwhile. */
    private static String readLink(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString();
        } catch (IOException e) {
            return "";
        }
    }
}
