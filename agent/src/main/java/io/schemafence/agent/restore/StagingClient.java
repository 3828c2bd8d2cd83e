package io.schemafence.agent.restore;

import com.google.common.base.Throwables;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.ImportSstablesRequest;
import io.schemafence.protocol.plugin.ImportSstablesResponse;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.ReplicationOptions;
import io.schemafence.protocol.plugin.StagedSstable;
import io.schemafence.protocol.plugin.StagingMethods;
import io.schemafence.protocol.plugin.StagingTarget;
import io.schemafence.protocol.plugin.StagingTargetRequest;
import io.schemafence.repository.store.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Makes the plugin calls of all restores on this node, and limits their combined work. Thread-safe. */
public final class StagingClient {
    /** Half of the calls that the plugin runs at once, so that restores never hold up a backup. */
    private static final int MAX_LONG_CALL_COUNT = 16;
    /** A merge or an index build takes as long as its data needs. The call fails at once if the node exits. */
    private static final Duration LONG_CALL_TIMEOUT = Duration.ofDays(2);

    /** The buffers of this many fit in the agent's heap beside a backup. */
    private static final int MAX_PIPELINE_COUNT = 2;

    private final Semaphore pipelines = new Semaphore(MAX_PIPELINE_COUNT, true);
    private final PluginClient plugin;
    private final Path socketDirectory;
    private final Semaphore longCalls = new Semaphore(MAX_LONG_CALL_COUNT, true);

    public StagingClient(PluginClient plugin, Path pluginSocket) {
        this.plugin = plugin;
        this.socketDirectory = pluginSocket.toAbsolutePath().resolveSibling("");
    }

    /** Returns whether Cassandra or the store was unavailable, as opposed to a missing or corrupt object or a refusal. */
    static boolean isRetryable(Throwable failure) {
        return Throwables.getCausalChain(failure).stream()
                .anyMatch(cause -> cause instanceof PluginException e
                        ? e.getCode() == CallStatus.Code.UNAVAILABLE
                        : cause.getClass() == StoreException.class && cause.getCause() != null);
    }

    /** Returns a directory with a short path that both processes can reach. */
    Path getSocketDirectory() {
        return socketDirectory;
    }

    /** Waits until one more restore may stage tables. */
    void enterPipeline() throws InterruptedException {
        pipelines.acquire();
    }

    void exitPipeline() {
        pipelines.release();
    }

    /** Returns the number of restores that are staging tables, and at least 1. */
    int countPipelines() {
        return Math.max(1, MAX_PIPELINE_COUNT - pipelines.availablePermits());
    }

    StagingTarget getTarget(List<ReplicationOptions> replications) {
        return plugin.call(
                StagingMethods.GET_TARGET,
                StagingTargetRequest.newBuilder()
                        .addAllReplications(replications)
                        .build());
    }

    StagedSstable buildSstable(BuildSstableRequest request) throws IOException {
        return makeLongCall(() -> plugin.call(StagingMethods.BUILD_SSTABLE, request, LONG_CALL_TIMEOUT));
    }

    ImportSstablesResponse importSstables(ImportSstablesRequest request) throws IOException {
        return makeLongCall(() -> plugin.call(StagingMethods.IMPORT_SSTABLES, request, LONG_CALL_TIMEOUT));
    }

    private <T> T makeLongCall(Supplier<T> call) throws IOException {
        try {
            longCalls.acquire();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(e);
        }
        try {
            return call.get();
        } finally {
            longCalls.release();
        }
    }
}
