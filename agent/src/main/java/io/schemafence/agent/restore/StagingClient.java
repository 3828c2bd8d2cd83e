package io.schemafence.agent.restore;

import io.schemafence.protocol.plugin.ImportSstablesRequest;
import io.schemafence.protocol.plugin.ImportSstablesResponse;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.StagingMethods;
import io.schemafence.protocol.plugin.StagingTarget;
import io.schemafence.protocol.plugin.StagingTargetRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Makes the plugin calls of all restores on this node, and limits their combined work. Thread-safe. */
final class StagingClient {
    /** Half of the calls that the plugin runs at once, so that restores never hold up a backup. */
    private static final int MAX_LONG_CALL_COUNT = 16;
    /** An index build takes as long as its data needs. The call fails at once if the node exits. */
    private static final Duration LONG_CALL_TIMEOUT = Duration.ofDays(2);

    private final PluginClient plugin;

    private final Semaphore longCalls = new Semaphore(MAX_LONG_CALL_COUNT, true);

    StagingClient(PluginClient plugin) {
        this.plugin = plugin;
    }

    StagingTarget describeNode() {
        return getTarget(StagingTargetRequest.getDefaultInstance());
    }

    StagingTarget getTarget(StagingTargetRequest request) {
        return plugin.call(StagingMethods.GET_TARGET, request);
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
