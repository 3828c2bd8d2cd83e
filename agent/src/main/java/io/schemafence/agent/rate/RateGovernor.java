package io.schemafence.agent.rate;

import static com.google.common.base.Preconditions.checkArgument;

import io.schemafence.protocol.plugin.ClientLatencySample;
import io.schemafence.protocol.plugin.PluginException;
import java.io.Closeable;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the rate of a {@link Throttle}: unlimited on a node without client traffic, and otherwise what client latency
 * allows, raised to what the running uploads require. It never exceeds the operator's cap. Thread-safe.
 *
 * <p>The log and background uploads never end, and their rates do not depend on latency. So they are part of the load
 * under which the baseline is measured (journal/log-runs.md).
 */
public final class RateGovernor {
    /** How often {@link #sampleIfDue} must be called. Traffic that starts during an upload is noticed within this time. */
    public static final Duration UPLOAD_SAMPLE_INTERVAL = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(RateGovernor.class);

    private static final double MIN_TRAFFIC_WINDOW_SECONDS = 0.01;
    private static final double IDLE_REQUESTS_PER_SECOND = 20;
    /** A backup's own barrier coordinates one read, which would be a high rate in a short window. */
    private static final int MIN_TRAFFIC_REQUEST_COUNT = 2;

    /** Higher, because the metadata log and a backup's own barrier make replica requests too. */
    private static final double IDLE_REPLICA_REQUESTS_PER_SECOND = 100;

    /** A stalled node completes no requests either. An upload that has seen traffic waits this long before it speeds up. */
    private static final double MAX_STALL_SECONDS = 5;

    static final double BACKGROUND_BYTES_PER_SECOND = 5_000_000;

    /** A run is sent in half of the time in which it was logged. */
    private static final double LOG_RATE_RATIO = 2;

    /** The time constant of the log's mean rate. A backlog that lasts raises the mean, and so its own rate. */
    private static final double MEAN_LOG_RATE_SECONDS = 20;

    /** The part of the cap that background uploads keep if the log could use all of it. */
    private static final double MIN_BACKGROUND_CAP_FRACTION = 0.125;

    private final TokenBucket cap = new TokenBucket(Throttle.MAX_READ_CREDIT);
    private final TokenBucket logSends = new TokenBucket(RunPacer.MAX_BURST_CREDIT);
    private final Throttle throttle = new Throttle(cap);
    private final Throttle backgroundThrottle = new Throttle(cap);
    private final Set<DoubleSupplier> backgroundRates = new HashSet<>();
    private final RateController controller = new RateController();
    private final Set<DoubleSupplier> requiredRates = new HashSet<>();
    private final Supplier<ClientLatencySample> latencyProbe;
    private final LongSupplier nanoClock;
    private RunSample lastRun;
    private double meanLogRate;
    private Observation latencyWindowStart;
    private Observation trafficWindowStart;
    private double quietSeconds = MAX_STALL_SECONDS;
    private double uncoordinatedSeconds = MAX_STALL_SECONDS;
    private boolean nodeIdle = true;
    private boolean replicaIdle = true;

    /** {@code latencyProbe} may throw {@link PluginException}; the rate then stays as it is. */
    public RateGovernor(Supplier<ClientLatencySample> latencyProbe, LongSupplier nanoClock) {
        this.latencyProbe = latencyProbe;
        this.nanoClock = nanoClock;
        latencyWindowStart = new Observation(ClientLatencySample.getDefaultInstance(), nanoClock.getAsLong(), 0);
        trafficWindowStart = latencyWindowStart;
        lastRun = new RunSample(0, Duration.ZERO, latencyWindowStart.nanos());
    }

    public Throttle getThrottle() {
        return throttle;
    }

    /** Returns the throttle of the uploads for which no backup waits. */
    public Throttle getBackgroundThrottle() {
        return backgroundThrottle;
    }

    /** Returns the pacer of a run of {@code storedBytes}, which were read from the log over {@code duration}. */
    public synchronized RunPacer createRunPacer(long storedBytes, Duration duration) {
        long nowNanos = nanoClock.getAsLong();
        meanLogRate = meanLogRate * Math.exp((double) (lastRun.endNanos() - nowNanos) / 1e9 / MEAN_LOG_RATE_SECONDS)
                + (double) storedBytes / MEAN_LOG_RATE_SECONDS;
        lastRun = new RunSample(storedBytes, duration, nowNanos);
        applyRate();
        // A backlog is read much faster than it was logged, and its concurrent runs would saturate the link.
        double logRate = Math.min(getLogRate(), meanLogRate);
        logSends.setRate(
                nodeIdle
                        ? Double.POSITIVE_INFINITY
                        : Math.max(RunPacer.CUT_BYTES_PER_SECOND, LOG_RATE_RATIO * meanLogRate));
        return new RunPacer(
                cap, logSends, nodeIdle ? throttle.getRate() : Math.min(throttle.getRate(), LOG_RATE_RATIO * logRate));
    }

    /** Registers an upload that uses {@link #getBackgroundThrottle}, by the rate below which it would fall behind. */
    public synchronized void addBackgroundUpload(DoubleSupplier requiredRate) {
        backgroundRates.add(requiredRate);
        applyRate();
    }

    /** Sets the operator's cap. 0 means none. */
    public synchronized void setCap(long bytesPerSecond) {
        checkArgument(bytesPerSecond >= 0, "max_bytes_per_second must not be negative, but is %s", bytesPerSecond);
        cap.setRate(bytesPerSecond == 0 ? Double.POSITIVE_INFINITY : (double) bytesPerSecond);
        applyRate();
    }

    /** Registers an upload by the rate below which it would fall behind. */
    public synchronized void addUpload(DoubleSupplier requiredRate) {
        requiredRates.add(requiredRate);
    }

    /**
     * Registers a restore until the result is closed. It has no deadline that would take precedence over client latency. A
     * node that coordinates no requests has no latency by which the rate could rise, so it gets the most that a deadline can demand.
     */
    public Closeable addDownload() {
        // Not a lambda, because each registration needs its own identity.
        DoubleSupplier requiredRate = new DoubleSupplier() {
            @Override
            public double getAsDouble() {
                return uncoordinatedSeconds >= MAX_STALL_SECONDS ? RequiredRate.MAX_BYTES_PER_SECOND : 0;
            }
        };
        sampleLatency();
        addUpload(requiredRate);
        return () -> removeUpload(requiredRate);
    }

    public synchronized void removeUpload(DoubleSupplier requiredRate) {
        requiredRates.remove(requiredRate);
        backgroundRates.remove(requiredRate);
        applyRate();
    }

    /** Samples during an upload, and otherwise once for each window of the baseline. */
    public void sampleIfDue() {
        if (isSampleDue()) {
            sampleLatency();
        }
    }

    /** Reads the node's latency histograms and adjusts the rate. */
    public void sampleLatency() {
        try {
            recordObservation(new Observation(latencyProbe.get(), nanoClock.getAsLong(), throttle.getReadBytes()));
        } catch (PluginException e) {
            LOG.trace("Cannot sample client latency", e);
        }
    }

    private synchronized boolean isSampleDue() {
        return hasUploads()
                || latencyWindowStart.getSecondsUntil(nanoClock.getAsLong()) >= RateController.WINDOW_SECONDS;
    }

    private synchronized void recordObservation(Observation now) {
        double trafficSeconds = trafficWindowStart.getSecondsUntil(now.nanos());
        if (trafficSeconds >= MIN_TRAFFIC_WINDOW_SECONDS) {
            long requestCount = Math.max(
                    trafficWindowStart.getReadsUntil(now).getRequestCount(),
                    trafficWindowStart.getWritesUntil(now).getRequestCount());
            boolean uncoordinated =
                    requestCount < Math.max(MIN_TRAFFIC_REQUEST_COUNT, IDLE_REQUESTS_PER_SECOND * trafficSeconds);
            uncoordinatedSeconds = uncoordinated ? uncoordinatedSeconds + trafficSeconds : 0;
            boolean quiet = uncoordinated
                    && (replicaIdle
                            || trafficWindowStart.countReplicaRequestsUntil(now)
                                    < IDLE_REPLICA_REQUESTS_PER_SECOND * trafficSeconds);
            quietSeconds = quiet ? quietSeconds + trafficSeconds : 0;
            if (!hasUploads()) {
                quietSeconds = MAX_STALL_SECONDS;
            }
            nodeIdle = quiet && quietSeconds >= MAX_STALL_SECONDS;
            trafficWindowStart = now;
        }
        double latencySeconds = latencyWindowStart.getSecondsUntil(now.nanos());
        if (latencySeconds >= RateController.WINDOW_SECONDS) {
            recordWindow(latencyWindowStart, now, latencySeconds);
            latencyWindowStart = now;
        }
        applyRate();
    }

    private void recordWindow(Observation start, Observation end, double seconds) {
        replicaIdle = start.countReplicaRequestsUntil(end) < IDLE_REPLICA_REQUESTS_PER_SECOND * seconds;
        if (requiredRates.isEmpty()) {
            controller.recordIdleWindow(start.getReadsUntil(end), start.getWritesUntil(end));
        } else {
            controller.recordUploadWindow(
                    start.getReadsUntil(end),
                    start.getWritesUntil(end),
                    (double) (end.readBytes() - start.readBytes()) / seconds);
        }
    }

    /** Returns the rate of the last run, or less once the next one is overdue. */
    private double getLogRate() {
        long nanos = Math.max(lastRun.duration().toNanos(), nanoClock.getAsLong() - lastRun.endNanos());
        return (double) lastRun.storedBytes() * 1e9 / (double) Math.max(1, nanos);
    }

    private boolean hasUploads() {
        return !requiredRates.isEmpty() || !backgroundRates.isEmpty();
    }

    private void applyRate() {
        double capRate = cap.getRate();
        throttle.setRate(Math.min(capRate, computeRate(requiredRates, controller.getRate())));
        backgroundThrottle.setRequiredRate(sumRequiredRates(backgroundRates));
        backgroundThrottle.setRate(Math.min(
                Math.max(MIN_BACKGROUND_CAP_FRACTION * capRate, capRate - LOG_RATE_RATIO * getLogRate()),
                computeRate(backgroundRates, BACKGROUND_BYTES_PER_SECOND)));
    }

    private double computeRate(Set<DoubleSupplier> uploads, double defaultRate) {
        return nodeIdle ? Double.POSITIVE_INFINITY : Math.max(sumRequiredRates(uploads), defaultRate);
    }

    private static double sumRequiredRates(Set<DoubleSupplier> uploads) {
        return Math.min(
                RequiredRate.MAX_BYTES_PER_SECOND,
                uploads.stream().mapToDouble(DoubleSupplier::getAsDouble).sum());
    }

    private record RunSample(long storedBytes, Duration duration, long endNanos) {}

    /** The node's cumulative histograms, and the bytes that the agent had read by then. */
    private record Observation(ClientLatencySample sample, long nanos, long readBytes) {
        double getSecondsUntil(long laterNanos) {
            return (double) (laterNanos - nanos) / 1e9;
        }

        double countReplicaRequestsUntil(Observation later) {
            return (double) (later.sample.getReplicaRequestCount() - sample.getReplicaRequestCount());
        }

        LatencyWindow getReadsUntil(Observation later) {
            return LatencyWindow.between(sample.getReadCountsList(), later.sample.getReadCountsList());
        }

        LatencyWindow getWritesUntil(Observation later) {
            return LatencyWindow.between(sample.getWriteCountsList(), later.sample.getWriteCountsList());
        }
    }
}
