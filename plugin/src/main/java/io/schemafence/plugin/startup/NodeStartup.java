package io.schemafence.plugin.startup;

import io.schemafence.plugin.node.NodeSupport;
import io.schemafence.plugin.node.PluginDirectory;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.replica.InventoryCheck;
import io.schemafence.plugin.seal.StartupWatch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Optional;
import javax.management.JMException;
import javax.management.MBeanServerDelegate;
import javax.management.MBeanServerNotification;
import javax.management.Notification;
import javax.management.NotificationListener;
import org.jspecify.annotations.Nullable;

/**
 * Runs two steps inside Cassandra's start, on its main thread. The JVM reports the registration of an MBean synchronously, so
 * this needs no rewritten bytecode. After any failure the node starts as if the plugin were attached later. Thread-safe. See
 * journal/javaagent.md.
 */
public final class NodeStartup implements NotificationListener, AutoCloseable {
    /** Cassandra has read its configuration, and opened no SSTable. */
    private static final String CONFIGURED_MBEAN = "org.apache.cassandra.db:type=Commitlog";

    /** Cassandra has opened every table and disabled compaction, and has not replayed its commit log. */
    private static final String OPENED_MBEAN = "org.apache.cassandra.tcm:type=CMSOperations";

    private boolean isConfigured;
    private boolean closed;
    private @Nullable InventoryCheck inventory;
    private @Nullable StartupWatch watch;

    /** Initializes no Cassandra class. */
    public synchronized void registerListener() throws JMException {
        if (!closed) {
            ManagementFactory.getPlatformMBeanServer()
                    .addNotificationListener(MBeanServerDelegate.DELEGATE_NAME, this, null, null);
        }
    }

    @Override
    public void handleNotification(Notification notification, @Nullable Object handback) {
        if (notification instanceof MBeanServerNotification registration
                && registration.getType().equals(MBeanServerNotification.REGISTRATION_NOTIFICATION)) {
            String name = registration.getMBeanName().toString();
            if (name.equals(CONFIGURED_MBEAN) || name.equals(OPENED_MBEAN)) {
                runStep(name);
            }
        }
    }

    private synchronized void runStep(String mbeanName) {
        try {
            if (mbeanName.equals(CONFIGURED_MBEAN)) {
                isConfigured = true;
                ObsoleteFiles.deleteObsoleteFiles(PluginDirectory.getDataDirectories());
            } else if (isConfigured && !closed && NodeSupport.isRegistered()) {
                watchTables();
            }
        } catch (Exception | LinkageError | AssertionError e) {
            PluginThreads.logFailure("The schemafence plugin cannot observe the node's start", e);
        }
    }

    private void watchTables() throws IOException {
        NodeSupport.checkPartitioner();
        Path directory = PluginDirectory.open().getPath();
        inventory = InventoryCheck.start(directory);
        watch = StartupWatch.start(directory);
    }

    public synchronized Optional<InventoryCheck> findInventoryCheck() {
        return Optional.ofNullable(inventory);
    }

    public synchronized Optional<StartupWatch> findWatch() {
        return Optional.ofNullable(watch);
    }

    /** Resumes compaction. Whatever has not subscribed by now finds the start unobserved. */
    @Override
    public synchronized void close() {
        closed = true;
        findWatch().ifPresent(StartupWatch::close);
        findInventoryCheck().ifPresent(InventoryCheck::close);
        watch = null;
        inventory = null;
        try {
            ManagementFactory.getPlatformMBeanServer()
                    .removeNotificationListener(MBeanServerDelegate.DELEGATE_NAME, this);
        } catch (JMException e) {
            // It was never added, or is removed already.
        }
    }
}
