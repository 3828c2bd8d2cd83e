package io.schemafence.manager.cluster;

import com.google.common.net.HostAndPort;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.tls.TlsFiles;
import java.util.List;

/**
 * How a manager reaches the agents.
 *
 * @param seeds some agents, each {@code HOST} or {@code HOST:PORT}; the other nodes are discovered through them
 * @param port the port on which an agent listens unless {@code seeds} gives it another
 * @param tls the manager's certificate and the authority that signed the agents' certificates
 */
public record AgentConnectionSettings(List<String> seeds, int port, TlsFiles tls) {
    public static final int DEFAULT_PORT = 8481;

    public AgentConnectionSettings {
        seeds = List.copyOf(seeds);
        if (seeds.isEmpty()) {
            throw new InvalidInputException("seeds must name at least one node");
        }
        seeds.forEach(HostAndPort::fromString);
        if (port < 1 || port > 65_535) {
            throw new InvalidInputException("port must be between 1 and 65535, but is " + port);
        }
    }
}
