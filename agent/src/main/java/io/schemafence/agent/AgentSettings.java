package io.schemafence.agent;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import io.schemafence.protocol.tls.TlsFiles;
import io.schemafence.repository.RepositorySettings;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The configuration of an agent.
 *
 * @param listenAddress the address of the gRPC server; empty for every interface
 * @param peerPort where the agent serves the other agents during a restore
 * @param broadcastPeerPort the port to which they connect, which differs from {@code peerPort} behind a port mapping
 * @param stateDirectory holds only caches, so it may be old or empty
 * @param pluginSocket the socket of a plugin whose {@code -javaagent} option the operator maintains; empty for one in {@code stateDirectory}
 * @param cassandraConfig the node's {@code cassandra.yaml}
 * @param minFreeBytes the free space on a data volume below which a backup fails; empty for 2% of the volume, at most 20 GiB
 * @param adaptiveRate whether client latency controls the upload rate; if not, only the operator's cap does
 * @param storagePort the node's {@code storage_port}, by which the agent finds the process to attach to
 * @param cpuCgroup the directory of a cgroup that holds only the agent; empty to leave its CPU priority alone
 */
public record AgentSettings(
        Optional<InetAddress> listenAddress,
        int port,
        int peerPort,
        int broadcastPeerPort,
        TlsFiles tls,
        RepositorySettings repository,
        Path stateDirectory,
        Optional<Path> pluginSocket,
        Path cassandraConfig,
        OptionalLong minFreeBytes,
        boolean adaptiveRate,
        int storagePort,
        Optional<Path> cpuCgroup) {
    public static final String SOCKET_NAME = "plugin.sock";
    public static final int DEFAULT_PORT = 8481;

    public static final int DEFAULT_STORAGE_PORT = 7000;

    public AgentSettings {
        checkInput(port >= 1 && port <= 65535, "port must be from 1 to 65535, but is %s", port);
        checkInput(peerPort >= 1 && peerPort <= 65535, "peer_port must be from 1 to 65535, but is %s", peerPort);
        checkInput(
                broadcastPeerPort >= 1 && broadcastPeerPort <= 65535,
                "broadcast_peer_port must be from 1 to 65535, but is %s",
                broadcastPeerPort);
        checkInput(peerPort != port, "peer_port must differ from port, but both are %s", port);
        checkInput(minFreeBytes.orElse(0) >= 0, "minFreeBytes must not be negative, but is %s", minFreeBytes.orElse(0));
    }
}
