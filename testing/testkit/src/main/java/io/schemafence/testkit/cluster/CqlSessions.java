package io.schemafence.testkit.cluster;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.google.common.net.HostAndPort;
import io.schemafence.testkit.process.Polling;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Opens driver sessions that suit a cluster under faults and constant DDL. An address is {@code host} or {@code host:port}. */
public final class CqlSessions {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);

    private CqlSessions() {}

    public static CqlSession openSession(List<String> addresses) {
        return createBuilder(addresses).build();
    }

    /** The session defaults to QUORUM, keeps no schema metadata and does not wait for schema agreement. */
    public static CqlSessionBuilder createBuilder(List<String> addresses) {
        DriverConfigLoader config = DriverConfigLoader.programmaticBuilder()
                .withString(DefaultDriverOption.PROTOCOL_VERSION, "V5")
                .withString(DefaultDriverOption.LOAD_BALANCING_POLICY_CLASS, "BasicLoadBalancingPolicy")
                .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "QUORUM")
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, REQUEST_TIMEOUT)
                .withBoolean(DefaultDriverOption.REQUEST_LOG_WARNINGS, false)
                .withDuration(DefaultDriverOption.CONNECTION_CONNECT_TIMEOUT, CONNECT_TIMEOUT)
                .withDuration(DefaultDriverOption.CONNECTION_INIT_QUERY_TIMEOUT, CONNECT_TIMEOUT)
                .withDuration(DefaultDriverOption.CONTROL_CONNECTION_TIMEOUT, CONNECT_TIMEOUT)
                .withDuration(DefaultDriverOption.HEARTBEAT_TIMEOUT, CONNECT_TIMEOUT)
                .withDuration(DefaultDriverOption.CONTROL_CONNECTION_AGREEMENT_TIMEOUT, Duration.ZERO)
                .withBoolean(DefaultDriverOption.CONTROL_CONNECTION_AGREEMENT_WARN, false)
                .withBoolean(DefaultDriverOption.METADATA_SCHEMA_ENABLED, false)
                .withString(DefaultDriverOption.RECONNECTION_POLICY_CLASS, "ConstantReconnectionPolicy")
                .withDuration(DefaultDriverOption.RECONNECTION_BASE_DELAY, Duration.ofSeconds(1))
                .withInt(DefaultDriverOption.NETTY_IO_SIZE, 2)
                .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
                .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                .withInt(DefaultDriverOption.SESSION_LEAK_THRESHOLD, 0)
                .build();
        return CqlSession.builder()
                .withConfigLoader(config)
                .addContactPoints(
                        addresses.stream().map(CqlSessions::parseEndpoint).toList());
    }

    /** Returns the node at {@code address}, for {@code Statement.setNode}, once the session has a connection to it. */
    public static Node awaitNode(CqlSession session, String address) {
        InetSocketAddress endpoint = parseEndpoint(address);
        Supplier<Optional<Node>> lookup = () -> session.getMetadata().getNodes().values().stream()
                .filter(node -> node.getEndPoint().resolve().equals(endpoint) && answersQuery(session, node))
                .findFirst();
        Polling.waitUntil(
                "the driver is connected to " + address, () -> lookup.get().isPresent());
        return lookup.get().orElseThrow();
    }

    private static InetSocketAddress parseEndpoint(String address) {
        HostAndPort endpoint = HostAndPort.fromString(address).withDefaultPort(NodeSettings.Ports.DEFAULT.cql());
        return new InetSocketAddress(endpoint.getHost(), endpoint.getPort());
    }

    private static boolean answersQuery(CqlSession session, Node node) {
        try {
            session.execute(
                    SimpleStatement.newInstance("SELECT key FROM system.local").setNode(node));
            return true;
        } catch (DriverException e) {
            return false;
        }
    }
}
