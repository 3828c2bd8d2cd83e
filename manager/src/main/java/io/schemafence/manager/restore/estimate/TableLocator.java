package io.schemafence.manager.restore.estimate;

import com.google.protobuf.ByteString;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.RestoreSource;
import io.schemafence.protocol.agent.DescribeSourceRequest;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.agent.TableLocation;
import io.schemafence.protocol.id.RestoreId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds where the saved nodes have a table of {@code system_auth}, in a backup whose other tables are not restored. */
public final class TableLocator {
    private TableLocator() {}

    public static CompletableFuture<List<TableLocation>> locateTable(
            TargetNodes nodes, RestoreId id, RestoreSource source, ByteString tableId) {
        DescribeSourceRequest template = DescribeSourceRequest.newBuilder()
                .setPlan(StagingPlan.newBuilder().setRestoreId(id.value()).setRootManifest(source.rootReference()))
                .addLocatedTableIds(tableId)
                .build();
        return new SourceSurvey(nodes, template, source.root(), List.of(), false, (described, saved) -> {})
                .getResult()
                .thenApply(SourceSizes::getLocations);
    }
}
