package io.schemafence.manager.restore;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.schemafence.manager.restore.plan.RestoreOption;
import io.schemafence.manager.restore.plan.RestoreRequest;
import io.schemafence.manager.restore.plan.SourceSelection;
import io.schemafence.protocol.format.RestorePlan;
import java.util.TreeMap;

/** Derives the fields of a plan that tell the agents how to stage it. */
final class StagingOptions {
    private StagingOptions() {}

    /**
     * The counters' salt depends only on the backup, so that nodes which reuse staged files agree with those which build them.
     * Renamed shards never equal a node's own, and a table holds the restored rows of one backup only.
     */
    static RestorePlan addOptions(RestorePlan plan, RestoreRequest request, SourceSelection selection) {
        return plan.toBuilder()
                .setMaxBytesPerSecond(request.bytesPerSecond())
                .setAllowIncomplete(request.hasOption(RestoreOption.ALLOW_INCOMPLETE))
                .setCounterSalt(plan.getRootManifest().getKey())
                .setStagingKey(computeStagingKey(plan, selection))
                .build();
    }

    /** Covers what the agents' journals do not: they name each result by its table, ranges and disks. */
    private static String computeStagingKey(RestorePlan plan, SourceSelection selection) {
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putBytes(plan.getRootManifest().toByteArray())
                .putUnencodedChars(new TreeMap<>(plan.getOnlySourcesMap()).toString());
        selection
                .getTables()
                .forEach(table -> hasher.putInt(table.target().getSerializedSize())
                        .putBytes(table.target().toByteArray()));
        return hasher.hash().toString();
    }
}
