package io.schemafence.manager.restore.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.schema.Grants;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GrantSetsTest {
    private static final ClusterSchema SAVED = createSchema(Map.of("orders", "1", "items", "2"));

    @Test
    void eachResourceIsDecidedByTheFirstSourceThatHasIt() {
        GrantSets sets = new GrantSets(
                List.of(
                        createGrant("data/shop", "CREATE", "ALTER"),
                        createGrant("data/shop/orders", "SELECT", "MODIFY"),
                        createGrant("data/shop/items", "SELECT", "MODIFY")),
                SAVED);

        sets.retainGrants(
                collectGrants(createGrant("data/shop", "ALTER"), createGrant("data/shop/orders", "SELECT", "DROP")),
                createSchema(Map.of("orders", "1")));
        assertThat(sets.getUndecidedTableIds()).containsExactly(ByteString.copyFromUtf8("2"));
        sets.retainGrants(collectGrants(createGrant("data/shop/items", "MODIFY")), SAVED);

        assertThat(sets.getGrants().getGrantsList())
                .map(grant -> grant.getResource() + " " + grant.getPermissionsList())
                .containsExactly("data/shop [ALTER]", "data/shop/orders [SELECT]", "data/shop/items [MODIFY]");
        assertThat(sets.getOmittedCount()).isEqualTo(3);
    }

    @Test
    void recreatedTablesAndFunctionsDecideNothing() {
        List<Grants.Grant> saved = List.of(
                createGrant("data/shop", "CREATE"),
                createGrant("data/shop/orders", "SELECT"),
                createGrant("functions/shop/f[]", "EXECUTE"));
        GrantSets sets = new GrantSets(saved, SAVED);

        sets.retainGrants(collectGrants(), createSchema(Map.of("orders", "3")));

        assertThat(sets.getGrants().getGrantsList()).isEqualTo(saved);
    }

    @Test
    void tableThatWasCreatedAgainWithItsIdDecidesNothing() {
        List<Grants.Grant> saved = List.of(createGrant("data/shop/orders", "SELECT", "MODIFY"));
        GrantSets sets = new GrantSets(saved, SAVED);

        sets.retainGrants(
                collectGrants(createGrant("data/shop/orders", "SELECT").toBuilder()
                        .putPermissionTimestampsMicros("SELECT", 2)
                        .build()),
                SAVED);

        assertThat(sets.getGrants().getGrantsList()).isEqualTo(saved);
        assertThat(sets.getUndecidedTableIds()).isEmpty();
    }

    private static ClusterSchema createSchema(Map<String, String> idsByName) {
        ClusterSchema.Builder schema = ClusterSchema.newBuilder();
        idsByName.forEach((name, id) ->
                schema.addTablesBuilder().setKeyspace("shop").setName(name).setId(ByteString.copyFromUtf8(id)));
        return schema.build();
    }

    private static Grants.Grant createGrant(String resource, String... permissions) {
        return Grants.Grant.newBuilder()
                .setRole("service")
                .setResource(resource)
                .addAllPermissions(List.of(permissions))
                .putAllPermissionTimestampsMicros(Maps.toMap(List.of(permissions), permission -> 1L))
                .build();
    }

    private static Grants collectGrants(Grants.Grant... grants) {
        return Grants.newBuilder().addAllGrants(List.of(grants)).build();
    }
}
