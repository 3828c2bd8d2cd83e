package io.schemafence.agent.attach;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds a node's process in Linux's {@code /proc} by its listening socket, since one host can run several nodes. */
final class NodeProcesses {
    private static final String LISTEN_STATE = "0A";
    private static final int LOCAL_ADDRESS_COLUMN = 1;
    private static final int STATE_COLUMN = 3;
    private static final int INODE_COLUMN = 9;

    private NodeProcesses() {}

    /** Returns the process that listens on exactly {@code endpoint}, if this user may inspect it. */
    static Optional<Long> findListener(InetSocketAddress endpoint) throws IOException {
        Set<String> sockets = findListeningSockets(endpoint);
        return sockets.isEmpty()
                ? Optional.empty()
                : ProcessHandle.allProcesses()
                        .map(ProcessHandle::pid)
                        .filter(processId -> !Collections.disjoint(sockets, listOpenFiles(processId)))
                        .findFirst();
    }

    /** Attaching sends SIGQUIT, which would end a process that is not a JVM. */
    static boolean isCassandra(long processId) {
        return listOpenFiles(processId).stream()
                .anyMatch(file -> file.matches(".*/(apache-cassandra|cassandra-all)[^/]*\\.jar.*"));
    }

    private static Set<String> findListeningSockets(InetSocketAddress endpoint) throws IOException {
        Set<String> sockets = new HashSet<>();
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
                String[] columns = line.trim().split(" +");
                if (columns[STATE_COLUMN].equals(LISTEN_STATE)
                        && parseEndpoint(columns[LOCAL_ADDRESS_COLUMN]).equals(endpoint)) {
                    sockets.add("socket:[" + columns[INODE_COLUMN] + "]");
                }
            }
        }
        return sockets;
    }

    /** Parses hexadecimal {@code ADDRESS:PORT}, where the address consists of 32-bit words in native byte order. */
    private static InetSocketAddress parseEndpoint(String text) throws IOException {
        int colonIndex = text.indexOf(':');
        ByteBuffer address = ByteBuffer.allocate(colonIndex / 2).order(ByteOrder.nativeOrder());
        for (int index = 0; index < colonIndex; index += 8) {
            address.putInt(HexFormat.fromHexDigits(text, index, index + 8));
        }
        return new InetSocketAddress(
                InetAddress.getByAddress(address.array()), HexFormat.fromHexDigits(text.substring(colonIndex + 1)));
    }

    private static List<String> listOpenFiles(long processId) {
        Path directory = Path.of("/proc", Long.toString(processId), "fd");
        // Null if the process has exited or belongs to another user.
        String[] descriptors = directory.toFile().list();
        return descriptors == null
                ? List.of()
                : Arrays.stream(descriptors)
                        .map(name -> readLink(directory.resolve(name)))
                        .toList();
    }

    private static String readLink(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString();
        } catch (IOException e) {
            // The descriptor was closed after it was listed.
            return "";
        }
    }
}
