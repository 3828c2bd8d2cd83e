package io.schemafence.testnode;

import java.lang.reflect.Field;
import java.util.List;
import javax.management.ObjectName;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.metrics.ThreadLocalMeter;
import org.apache.cassandra.tcm.membership.NodeId;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.MBeanWrapper;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of a benchmark node, named in {@code org.apache.cassandra.mbean_registration_class}.
 *
 * <p>It omits the MBeans of table metrics (2.2 million at 9,000 tables) and the meters' rates, whose registration takes quadratic time. Counters and histograms keep working.
 */
public final class TestNodeMBeanWrapper extends MBeanWrapper.PlatformMBeanWrapper {
    /** The ID under which {@link ClusterInstaller#installRing} registered this node. */
    private static final String NODE_ID_PROPERTY = "schemafence.testnode.id";

    private static final int METER_RATE_CAPACITY = 1_600_000;

    private volatile @Nullable List<?> allMeters;

    @Override
    public void registerMBean(Object bean, ObjectName name, OnException onException) {
        if (isTableMetric(name)) {
            List<?> meters = allMeters;
            if (meters != null) {
                meters.clear();
            }
            return;
        }
        super.registerMBean(bean, name, onException);
        if (allMeters == null && "Tables".equals(name.getKeyProperty("type"))) {
            prepareMeters();
        }
        // Registered after the local log is replayed and before the node would join the ring.
        if ("StorageService".equals(name.getKeyProperty("type"))) {
            adoptInstalledNodeId();
            registerMBean(new ClusterInstaller(), "io.schemafence:type=ClusterInstaller");
        }
    }

    @Override
    public boolean isRegistered(ObjectName name, OnException onException) {
        return !isTableMetric(name) && super.isRegistered(name, onException);
    }

    @Override
    public void unregisterMBean(ObjectName name, OnException onException) {
        if (!isTableMetric(name)) {
            super.unregisterMBean(name, onException);
        }
    }

    private static boolean isTableMetric(ObjectName name) {
        return name.getDomain().equals("org.apache.cassandra.metrics")
                && name.getCanonicalName().contains("keyspace=");
    }

    private void prepareMeters() {
        try {
            Field rates = FBUtilities.getProtectedField(ThreadLocalMeter.class, "rates");
            synchronized (
                    FBUtilities.getProtectedField(ThreadLocalMeter.class, "ratesArrayGuard")
                            .get(null)) {
                rates.set(null, new double[METER_RATE_CAPACITY]);
            }
            allMeters = (List<?>) FBUtilities.getProtectedField(ThreadLocalMeter.class, "allMeters")
                    .get(null);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("cannot resize the arrays of ThreadLocalMeter", e);
        }
    }

    @SuppressWarnings("deprecation") // Cassandra itself derives the host ID with toUUID.
    private static void adoptInstalledNodeId() {
        Integer nodeId = Integer.getInteger(NODE_ID_PROPERTY);
        if (nodeId != null && SystemKeyspace.getLocalHostId() == null) {
            SystemKeyspace.setLocalHostId(new NodeId(nodeId).toUUID());
            SystemKeyspace.setBootstrapState(SystemKeyspace.BootstrapState.COMPLETED);
        }
    }
}
