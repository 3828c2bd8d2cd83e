package io.schemafence.manager.restore.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.manager.restore.plan.SchemaIndex;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.schema.Grants;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrantMappingTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "data/shop/orders | data/copy/orders",
                "data/shop/by_day | data/copy/by_date",
                "data/shop/unselected |",
                "data/shop | data/copy",
                "data/shop/* | data/copy/*",
                "functions/shop/total[a.UserType(shop,6974656d)] | functions/copy/total[a.UserType(copy,6974656d)]",
                "data/live |",
                "data/live/replaced |",
                "data/live/replaced_twice |",
                "data/live/unfinished | data/live/unfinished",
                "data/live/dropped | data/live/dropped"
            })
    void mapsOnlyTheGrantsOnWhatTheRestoreCreates(String savedResource, String expectedResource) {
        RestorePlan plan = RestorePlan.newBuilder()
                .addKeyspaces(KeyspaceDefinition.newBuilder().setName("copy"))
                .addKeyspaces(KeyspaceDefinition.newBuilder().setName("live"))
                .addTables(planTable("shop", "copy", "orders")
                        .addViews(
                                TableDefinition.newBuilder().setKeyspace("copy").setName("by_date")))
                .addTables(planTable("live", "live", "replaced").setAction(TablePlan.Action.REPLACE))
                .addTables(planTable("live", "live", "replaced_twice")
                        .setAction(TablePlan.Action.REPLACE)
                        .setPreviousRestoreId("replacement"))
                .addTables(planTable("live", "live", "unfinished")
                        .setAction(TablePlan.Action.REPLACE)
                        .setPreviousRestoreId("creation"))
                .addTables(planTable("live", "live", "dropped"))
                .build();
        SchemaIndex current = new SchemaIndex(
                ClusterSchema.newBuilder().addKeyspaces(plan.getKeyspaces(1)).build());

        Grants mapped = new GrantMapping(
                        plan,
                        Map.of("shop", "copy", "shop.by_day", "copy.by_date"),
                        current,
                        table -> table.getPreviousRestoreId().equals("replacement"))
                .mapGrants(Grants.newBuilder()
                        .addGrants(Grants.Grant.newBuilder().setResource(savedResource))
                        .build());

        assertThat(mapped.getGrantsList())
                .map(Grants.Grant::getResource)
                .isEqualTo(Stream.ofNullable(expectedResource).toList());
    }

    private static TablePlan.Builder planTable(String sourceKeyspace, String targetKeyspace, String name) {
        return TablePlan.newBuilder()
                .setSourceKeyspace(sourceKeyspace)
                .setSourceName(name)
                .setTarget(
                        TableDefinition.newBuilder().setKeyspace(targetKeyspace).setName(name));
    }
}
