package io.schemafence.agent.rate;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.Empty;
import io.schemafence.protocol.plugin.ClientLatencySample;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the rate of a {@link Throttle}: what client latency allows, raised to what the running uploads require, and never
 * above the operator's cap. Thread-safe.
 */
public final class RateGovernor {
    /** How often {@link #sampleLatency} must be called, also while no upload runs. */
    public static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

    private static final Logger LOG = LoggerFactory.getLogger(RateGovernor.class);

    private final Throttle throttle = new Throttle();
    private final RateController controller = new RateController();
    private final Set<DoubleSupplier> requiredRates = new HashSet<>();
    private double capBytesPerSecond = Double.POSITIVE_INFINITY;
    private ClientLatencySample previousSample = ClientLatencySample.getDefaultInstance();
    private long previousNanos = System.nanoTime();
    private long previousReadBytes;

    public Throttle getThrottle() {
        return throttle;
    }

    /** Sets the operator's cap. 0 means none. */
    public synchronized void setCap(long bytesPerSecond) {
        checkArgument(bytesPerSecond >= 0, "max_bytes_per_second must not be negative, but is %s", bytesPerSecond);
        capBytesPerSecond = bytesPerSecond == 0 ? Double.POSITIVE_INFINITY : (double) bytesPerSecond;
        applyRate();
    }

    /** Registers an upload by the rate below which it would fall behind. */
    public synchronized void addUpload(DoubleSupplier requiredRate) {
        requiredRates.add(requiredRate);
    }

    public synchronized void removeUpload(DoubleSupplier requiredRate) {
        requiredRates.remove(requiredRate);
        applyRate();
    }

    /** Reads the node's latency histograms and adjusts the rate. The rate stays as it is while the node is down. */
    public void sampleLatency(PluginClient plugin) {
        try {
            recordSample(plugin.call(PluginMethods.SAMPLE_CLIENT_LATENCY, Empty.getDefaultInstance()));
        } catch (PluginException e) {
            LOG.trace("Cannot sample client latency", e);
        }
    }

    private synchronized void recordSample(ClientLatencySample sample) {
        long nowNanos = System.nanoTime();
        long readBytes = throttle.getReadBytes();
        controller.recordWindow(
                LatencyWindow.between(previousSample.getReadCountsList(), sample.getReadCountsList()),
                LatencyWindow.between(previousSample.getWriteCountsList(), sample.getWriteCountsList()),
                (double) (readBytes - previousReadBytes) * 1e9 / (double) (nowNanos - previousNanos));
        previousSample = sample;
        previousNanos = nowNanos;
        previousReadBytes = readBytes;
        applyRate();
    }

    private void applyRate() {
        double requiredRate = Math.min(
                RequiredRate.MAX_BYTES_PER_SECOND,
                requiredRates.stream().mapToDouble(DoubleSupplier::getAsDouble).sum());
        throttle.setRate(Math.min(capBytesPerSecond, Math.max(requiredRate, controller.getRate())));
    }
}
