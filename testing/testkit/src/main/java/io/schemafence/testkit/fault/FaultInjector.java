package io.schemafence.testkit.fault;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.s3.S3Server;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Puts proxies in front of the agents and the S3 server of a cluster that has not started yet, and injects faults. */
public final class FaultInjector implements AutoCloseable {
    private static final int PROXIED_AGENT_PORT = 8483;
    public static final int PROXIED_PEER_PORT = 8484;
    /** Lengthens each protocol step, so that a fault can fall within it. */
    private static final Duration NETWORK_DELAY = Duration.ofMillis(10);

    private final LocalCluster cluster;
    private final Optional<S3Server> store;
    private final Map<ServiceProcess, TcpProxy> agentProxies = new HashMap<>();
    private final Map<ServiceProcess, TcpProxy> peerProxies = new HashMap<>();
    private final Map<ServiceProcess, TcpProxy> storeProxies = new HashMap<>();

    /** {@code store} is empty for a directory repository. */
    public FaultInjector(LocalCluster cluster, Optional<S3Server> store) {
        this.cluster = cluster;
        this.store = store;
        for (ServiceProcess agent : cluster.getAgents()) {
            agent.putConfig("agent.port", PROXIED_AGENT_PORT);
            agentProxies.put(
                    agent, createProxy(agent, ServiceProcess.AGENT_PORT, agent.getAddress(), PROXIED_AGENT_PORT));
            agent.putConfig("agent.peer_port", PROXIED_PEER_PORT);
            agent.putConfig("agent.broadcast_peer_port", ServiceProcess.PEER_PORT);
            peerProxies.put(agent, createProxy(agent, ServiceProcess.PEER_PORT, agent.getAddress(), PROXIED_PEER_PORT));
        }
        store.map(S3Server::getEndpoint)
                .ifPresent(endpoint -> Stream.concat(cluster.getAgents().stream(), cluster.getManagers().stream())
                        .forEach(service -> {
                            TcpProxy proxy = createProxy(service, 0, endpoint.getHost(), endpoint.getPort());
                            service.putConfig(
                                    "repository.s3.endpoint",
                                    proxy.getHttpEndpoint().toString());
                            storeProxies.put(service, proxy);
                        }));
    }

    /** Returns the faults that affect a backup. */
    List<Fault.Kind> getSupportedKinds() {
        return Stream.of(Fault.Kind.values())
                .filter(kind -> kind != Fault.Kind.PARTITION_AGENT_FROM_PEERS
                        && kind != Fault.Kind.PARTITION_AGENT_FROM_READERS)
                .filter(kind -> store.isPresent() || !kind.requiresS3())
                .toList();
    }

    /** Returns a count that grows with each message between managers and agents. */
    long getMessageCount() {
        return agentProxies.values().stream()
                .mapToLong(TcpProxy::getBufferCount)
                .sum();
    }

    /** Returns the proxy through which the other agents reach an agent. */
    public TcpProxy getPeerProxy(ServiceProcess agent) {
        return requireNonNull(peerProxies.get(agent));
    }

    /** Returns the bytes that the S3 server has sent to all agents. */
    public long sumAgentDownloadBytes() {
        return cluster.getAgents().stream()
                .mapToLong(agent -> requireNonNull(storeProxies.get(agent)).getDownloadedBytes())
                .sum();
    }

    /** Starts {@code fault}, and returns the action that ends it without waiting for a restarted process. */
    public Runnable injectFault(Fault fault) {
        int number = fault.number();
        return switch (fault.kind()) {
            case KILL_NODE -> killProcess(cluster.getNode(number));
            case PAUSE_NODE -> pauseProcess(cluster.getNode(number));
            case PARTITION_NODE -> filterMessages(number, node -> cluster.partitionNodes(number));
            case DROP_MUTATIONS -> filterMessages(number, node -> node.blockVerbs("MUTATION_REQ", "HINT_REQ"));
            case DROP_LOG_ENTRIES -> filterMessages(number, CassandraNode::blockLogReplication);
            case PARTITION_ALL_NODES ->
                combineActions(IntStream.rangeClosed(1, cluster.getNodes().size())
                        .mapToObj(node -> injectFault(new Fault(Fault.Kind.PARTITION_NODE, node)))
                        .toList());
            case KILL_AGENT -> killProcess(cluster.getAgent(number));
            case PAUSE_AGENT -> pauseProcess(cluster.getAgent(number));
            case REPLACE_AGENT_STATE -> replaceState(cluster.getAgent(number));
            case PARTITION_AGENT_FROM_MANAGERS ->
                blockProxy(requireNonNull(agentProxies.get(cluster.getAgent(number))));
            case PARTITION_AGENT_FROM_STORE -> blockProxy(requireNonNull(storeProxies.get(cluster.getAgent(number))));
            case PARTITION_AGENT_FROM_PEERS -> blockProxy(requireNonNull(peerProxies.get(cluster.getAgent(number))));
            case PARTITION_AGENT_FROM_READERS -> refusePeerConnections(cluster.getAgent(number));
            case FILL_AGENT_DISK -> failFileWrites(cluster.getAgent(number));
            case KILL_MANAGER -> killProcess(cluster.getManager(number));
            case PAUSE_MANAGER -> pauseProcess(cluster.getManager(number));
            case PARTITION_MANAGER_FROM_STORE ->
                blockProxy(requireNonNull(storeProxies.get(cluster.getManager(number))));
            case PARTITION_STORE -> blockStore();
            case RESET_STORE_CONNECTIONS ->
                combineActions(List.of(() -> storeProxies.values().forEach(TcpProxy::closeConnections), blockStore()));
            case FILL_STORE_DISK -> failFileWrites(store.orElseThrow());
        };
    }

    @Override
    public void close() {
        agentProxies.values().forEach(TcpProxy::close);
        peerProxies.values().forEach(TcpProxy::close);
        storeProxies.values().forEach(TcpProxy::close);
    }

    private static TcpProxy createProxy(ServiceProcess service, int port, String targetHost, int targetPort) {
        TcpProxy proxy = new TcpProxy(service.getAddress(), port, new InetSocketAddress(targetHost, targetPort));
        proxy.setDelay(NETWORK_DELAY);
        return proxy;
    }

    private static Runnable killProcess(ManagedProcess process) {
        process.kill();
        return process::launch;
    }

    private static Runnable pauseProcess(ManagedProcess process) {
        process.pause();
        return process::resume;
    }

    private Runnable filterMessages(int number, Consumer<CassandraNode> filter) {
        filter.accept(cluster.getNode(number));
        return cluster.getNode(number)::clearMessageFilters;
    }

    /** Ends the connections that {@code agent} opens to the other agents. */
    private Runnable refusePeerConnections(ServiceProcess agent) {
        List<TcpProxy> proxies = List.copyOf(
                Maps.filterKeys(peerProxies, other -> !other.equals(agent)).values());
        proxies.forEach(proxy -> proxy.refuseClients(client -> agent.findPid()
                .filter(pid -> SocketOwners.ownsOtherEnd(pid, client))
                .isPresent()));
        return () -> proxies.forEach(proxy -> proxy.refuseClients(client -> false));
    }

    private Runnable blockStore() {
        return combineActions(
                storeProxies.values().stream().map(FaultInjector::blockProxy).toList());
    }

    private static Runnable blockProxy(TcpProxy proxy) {
        proxy.setBlocked(true);
        return () -> proxy.setBlocked(false);
    }

    /** Swaps the state with the one that the previous such fault set aside: empty the first time, then outdated. */
    private static Runnable replaceState(ServiceProcess agent) {
        Runnable restart = killProcess(agent);
        Unchecked.run(() -> {
            Path current = Files.createDirectories(agent.getStateDirectory());
            Path previous = Files.createDirectories(current.resolveSibling("state.previous"));
            Path temporary = Files.move(current, current.resolveSibling("state.temporary"));
            Files.move(previous, current);
            Files.move(temporary, previous);
        });
        return restart;
    }

    /** A file size limit of 0 makes every write fail, as on a full disk, and needs no root access. */
    private static Runnable failFileWrites(ManagedProcess process) {
        setFileSizeLimit(process, "0");
        return () -> setFileSizeLimit(process, "unlimited");
    }

    private static void setFileSizeLimit(ManagedProcess process, String softLimit) {
        process.findPid()
                .ifPresent(pid -> CommandResult.runCommand(
                                List.of("prlimit", "--pid", pid.toString(), "--fsize=" + softLimit + ":"),
                                Map.of(),
                                Polling.TIMEOUT)
                        .requireSuccess());
    }

    private static Runnable combineActions(List<Runnable> actions) {
        return () -> actions.forEach(Runnable::run);
    }
}
