package io.schemafence.agent.restore;

import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.protocol.format.KeyStrings;
import io.schemafence.protocol.plugin.DecodeKeyStringsRequest;
import io.schemafence.protocol.plugin.MergeInput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Reads the {@link KeyStrings} of a saved view. */
public final class KeyStringReader {
    /** One node stages the whole view before the restore's check of free space. */
    private static final long MAX_SAVED_BYTES = 1L << 30;

    private KeyStringReader() {}

    /** Returns no strings if the replicas of {@code view} exceed {@link #MAX_SAVED_BYTES}. Deletes {@code temporaryDirectory}. */
    public static KeyStrings readKeyStrings(
            StagingResources resources, SourceNodes sources, PlannedTable view, Path temporaryDirectory)
            throws IOException, InterruptedException {
        if (sources.sumSavedBytes(List.of(view)).getOrDefault(view.id(), 0L) > MAX_SAVED_BYTES) {
            return KeyStrings.getDefaultInstance();
        }
        try (TemporarySstables sstables = new TemporarySstables(sources, temporaryDirectory)) {
            List<MergeInput> inputs = sstables.stageTable(resources, view);
            return inputs.isEmpty()
                    ? KeyStrings.getDefaultInstance()
                    : resources
                            .getWorker()
                            .decodeKeyStrings(DecodeKeyStringsRequest.newBuilder()
                                    .setView(view.parseDefinition())
                                    .addAllInputs(inputs)
                                    .build());
        }
    }
}
