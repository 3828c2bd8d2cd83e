package io.schemafence.manager.restore;

import io.schemafence.manager.restore.plan.RestoreOption;
import io.schemafence.manager.restore.plan.RestoreRequest;
import io.schemafence.protocol.format.RestorePlan;

/** Derives the fields of a plan that tell the agents how to stage it. */
final class StagingOptions {
    private StagingOptions() {}

    /**
     * The counters' salt depends only on the backup, so that nodes which reuse staged files agree with those which build them.
     * Renamed shards never equal a node's own, and a table holds the rows of one restore only.
     */
    static RestorePlan addOptions(RestorePlan plan, RestoreRequest request) {
        RestorePlan.Builder builder = plan.toBuilder()
                .setMaxBytesPerSecond(request.bytesPerSecond())
                .setAllowIncomplete(request.hasOption(RestoreOption.ALLOW_INCOMPLETE))
                .setCounterSalt(plan.getRootManifest().getKey());
        return builder.build();
    }
}
