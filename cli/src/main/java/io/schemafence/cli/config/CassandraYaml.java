package io.schemafence.cli.config;

import io.schemafence.agent.AgentSettings;
import io.schemafence.manager.api.ApiException;
import io.schemafence.protocol.input.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Stream;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import org.yaml.snakeyaml.error.YAMLException;

/** Where a node listens, from its cassandra.yaml. This lets all agents share one configuration file. */
record CassandraYaml(String listenAddress, int storagePort) {
    /** Throws {@link IllegalArgumentException} if {@code file} is unreadable or invalid. */
    static CassandraYaml read(Path file) {
        try (InputStream content = Files.newInputStream(file)) {
            Object document = new Yaml(new SafeConstructor(new LoaderOptions())).load(content);
            if (!(document instanceof Map<?, ?> settings)) {
                throw new YAMLException("no mapping");
            }
            Object port = settings.get("storage_port");
            return new CassandraYaml(
                    selectAddress(settings),
                    port == null ? AgentSettings.DEFAULT_STORAGE_PORT : Scalars.parsePort(port.toString()));
        } catch (IOException e) {
            throw new InvalidInputException(
                    "cassandra_config: " + ApiException.describeIoFailure(e)
                            + ". Correct it, or give the node's address with --listen-address",
                    e);
        } catch (YAMLException e) {
            // The parser's message quotes the file, which holds keystore passwords.
            throw new InvalidInputException("cassandra_config: " + file + " is not a YAML mapping");
        }
    }

    /** Follows Cassandra's order: {@code listen_address}, {@code listen_interface}, then the host's name. */
    private static String selectAddress(Map<?, ?> settings) throws IOException {
        Object address = settings.get("listen_address");
        Object interfaceName = settings.get("listen_interface");
        if (address != null) {
            return address.toString();
        } else if (interfaceName == null) {
            return InetAddress.getLocalHost().getHostAddress();
        }
        boolean preferIpv6 = Boolean.parseBoolean(String.valueOf(settings.get("listen_interface_prefer_ipv6")));
        return Stream.ofNullable(NetworkInterface.getByName(interfaceName.toString()))
                .flatMap(NetworkInterface::inetAddresses)
                .min(Comparator.comparing(candidate -> (candidate instanceof Inet6Address) != preferIpv6))
                .orElseThrow(() -> new IOException("listen_interface " + interfaceName + " has no address"))
                .getHostAddress();
    }
}
