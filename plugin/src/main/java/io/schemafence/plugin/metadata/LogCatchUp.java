package io.schemafence.plugin.metadata;

import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.tcm.log.LocalLog;
import org.apache.cassandra.utils.FBUtilities;

/** Waits for the local metadata log. Cassandra's own {@code awaitAtLeast} spins and has no overall timeout. */
public final class LogCatchUp {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
    private static final Duration FIRST_FETCH_DELAY = Duration.ofMillis(50);
    private static final Duration FETCH_INTERVAL = Duration.ofSeconds(1);

    private LogCatchUp() {}

    /**
     * Returns a metadata at or after {@code epoch}. While behind, asks the live CMS members for the log in turn.
     *
     * @throws PluginException with {@code DEADLINE_EXCEEDED} after {@code timeout}
     */
    public static ClusterMetadata awaitEpoch(long epoch, Duration timeout) {
        long startNanos = System.nanoTime();
        for (int fetchCount = 0; ; ) {
            ClusterMetadata metadata = ClusterMetadata.current();
            if (metadata.epoch.getEpoch() >= epoch) {
                return metadata;
            }
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
            if (elapsed.compareTo(timeout) > 0) {
                throw new PluginException(
                        CallStatus.Code.DEADLINE_EXCEEDED,
                        "The node is at epoch %d and did not reach epoch %d within %d ms"
                                .formatted(metadata.epoch.getEpoch(), epoch, timeout.toMillis()));
            }
            if (elapsed.compareTo(FIRST_FETCH_DELAY.plus(FETCH_INTERVAL.multipliedBy(fetchCount))) > 0) {
                startFetch(metadata, epoch, fetchCount++);
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** A node that has received every entry is only slow to apply them. Serving a bulk entry again would cost a member seconds. */
    private static void startFetch(ClusterMetadata metadata, long epoch, int fetchIndex) {
        LocalLog log = ClusterMetadataService.instance().log();
        if (!log.hasGaps()
                && log.highestPending()
                        .filter(pending -> pending.getEpoch() >= epoch)
                        .isPresent()) {
            return;
        }
        List<InetAddressAndPort> sources = metadata.fullCMSMembers().stream()
                .filter(member -> !member.equals(FBUtilities.getBroadcastAddressAndPort()))
                .filter(ClusterMembers::isAlive)
                .toList();
        if (!sources.isEmpty()) {
            var unused = ClusterMetadataService.instance()
                    .fetchLogFromPeerAsync(sources.get(fetchIndex % sources.size()), Epoch.create(epoch));
        }
    }
}
