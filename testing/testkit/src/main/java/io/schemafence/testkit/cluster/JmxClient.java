package io.schemafence.testkit.cluster;

import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import javax.management.Attribute;
import javax.management.MBeanOperationInfo;
import javax.management.MBeanParameterInfo;
import javax.management.MBeanServerConnection;
import javax.management.ObjectName;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/** Calls the MBeans of one node. Each call opens its own connection, so the client survives restarts of the node. */
public record JmxClient(String address, int port) {
    public static final String STORAGE_SERVICE = "org.apache.cassandra.db:type=StorageService";
    public static final String CMS_OPERATIONS = "org.apache.cassandra.tcm:type=CMSOperations";
    private static final Map<String, Class<?>> BOXED_TYPES =
            Map.of("int", Integer.class, "long", Long.class, "boolean", Boolean.class, "double", Double.class);

    public Object getAttribute(String mbeanName, String attribute) {
        return Unchecked.call(() -> {
            try (JMXConnector connector = connect()) {
                return connector.getMBeanServerConnection().getAttribute(new ObjectName(mbeanName), attribute);
            }
        });
    }

    public void setAttribute(String mbeanName, String attribute, Object value) {
        Unchecked.run(() -> {
            try (JMXConnector connector = connect()) {
                connector
                        .getMBeanServerConnection()
                        .setAttribute(new ObjectName(mbeanName), new Attribute(attribute, value));
            }
        });
    }

    /** Invokes the overload of {@code operation} that accepts {@code arguments}. The result is empty for void. */
    public Optional<Object> invoke(String mbeanName, String operation, Object... arguments) {
        return Unchecked.call(() -> {
            try (JMXConnector connector = connect()) {
                MBeanServerConnection server = connector.getMBeanServerConnection();
                ObjectName name = new ObjectName(mbeanName);
                for (MBeanOperationInfo candidate : server.getMBeanInfo(name).getOperations()) {
                    String[] signature = Arrays.stream(candidate.getSignature())
                            .map(MBeanParameterInfo::getType)
                            .toArray(String[]::new);
                    if (candidate.getName().equals(operation) && acceptsArguments(signature, arguments)) {
                        return Optional.ofNullable(server.invoke(name, operation, arguments, signature));
                    }
                }
                throw new IllegalArgumentException(
                        mbeanName + " has no operation " + operation + Arrays.toString(arguments));
            }
        });
    }

    /** Instantiates {@code className} inside the node, unless {@code mbeanName} is already registered. */
    public void createMBean(String mbeanName, String className) {
        Unchecked.run(() -> {
            try (JMXConnector connector = connect()) {
                ObjectName name = new ObjectName(mbeanName);
                if (!connector.getMBeanServerConnection().isRegistered(name)) {
                    connector.getMBeanServerConnection().createMBean(className, name);
                }
            }
        });
    }

    @SuppressWarnings("BanJNDI") // The peer is a node that the test kit started.
    private JMXConnector connect() throws IOException {
        return JMXConnectorFactory.connect(
                new JMXServiceURL("service:jmx:rmi:///jndi/rmi://" + address + ":" + port + "/jmxrmi"));
    }

    private static boolean acceptsArguments(String[] signature, Object[] arguments) throws ClassNotFoundException {
        if (signature.length != arguments.length) {
            return false;
        }
        for (int index = 0; index < signature.length; index++) {
            Class<?> boxedType = BOXED_TYPES.get(signature[index]);
            if (!(boxedType == null ? Class.forName(signature[index]) : boxedType).isInstance(arguments[index])) {
                return false;
            }
        }
        return true;
    }
}
