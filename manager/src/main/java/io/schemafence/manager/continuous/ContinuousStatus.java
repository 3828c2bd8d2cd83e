package io.schemafence.manager.continuous;

import com.google.common.base.Strings;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.log.FallbackSummary;
import io.schemafence.protocol.log.LogStatus;
import io.schemafence.repository.catalog.CatalogState;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of the status that describes continuous backup.
 *
 * @param enabled whether every manager has published {@code continuous.enabled}
 * @param nodes empty while no session is open
 */
public record ContinuousStatus(boolean enabled, int openSessionCount, List<Node> nodes) {
    /**
     * One member's log, as of its agent's last answer. The counts and sizes restart with the agent.
     *
     * @param storing whether the agent answers and keeps a log
     * @param lagSeconds the time since the newest moment up to which the log is known to be stored
     * @param lateBaseCount the tables whose new base is not stored over a minute after its deadline
     */
    public record Node(
            String hostId,
            String address,
            boolean storing,
            double lagSeconds,
            long gapCount,
            @Nullable String lastGapCause,
            int baseCount,
            int lateBaseCount,
            List<Fallback> fallbacks,
            long uploadedLogBytes,
            long uploadedBaseBytes,
            @Nullable String error) {}

    /** The tables of which a backup would take a snapshot, for one cause. {@code tables} names up to ten. */
    public record Fallback(String cause, int tableCount, List<String> tables) {}

    static ContinuousStatus describeLogs(CatalogState state, Map<HostId, NodeLog> logs, Duration time) {
        int sessionCount = state.sessions().open().size();
        return new ContinuousStatus(
                LogPolicies.combinePolicies(state.managerPolicies()).isPresent(),
                sessionCount,
                sessionCount == 0
                        ? List.of()
                        : logs.entrySet().stream()
                                .map(entry -> describeNode(entry.getKey(), entry.getValue(), time))
                                .toList());
    }

    private static Node describeNode(HostId hostId, NodeLog log, Duration time) {
        LogStatus status = log.answer().getStatus();
        return new Node(
                hostId.toString(),
                log.address(),
                log.isStoring(),
                log.computeLag(time).toMillis() / 1000.0,
                status.getGapCount(),
                Strings.emptyToNull(status.getLastGapCause()),
                status.getBaseCount(),
                status.getLateBaseCount(),
                status.getFallbacksList().stream()
                        .map(ContinuousStatus::describeFallback)
                        .toList(),
                status.getUploadedLogBytes(),
                status.getUploadedBaseBytes(),
                log.error());
    }

    private static Fallback describeFallback(FallbackSummary summary) {
        return new Fallback(
                summary.getCause().name().replace("FALLBACK_CAUSE_", "").toLowerCase(Locale.ROOT),
                summary.getTableCount(),
                List.copyOf(summary.getTablesList()));
    }
}
