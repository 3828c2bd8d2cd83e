package io.schemafence.manager.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.format.UserTypeDefinition;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.verify.BackupDamage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class UserTypeFieldsTest {
    private static final RestoreId ID = RestoreId.parse("restore-20270108T030000Z-000001");
    private static final ClusterSchema SAVED = createSchema("address", "city", "street");
    private static final ClusterSchema REORDERED = createSchema("address", "street", "city");
    private static final RestoreRequest REQUEST = new RestoreRequest(
            "latest", List.of(), List.of(), Map.of(), Map.of(), Map.of(), null, Set.of(RestoreOption.SCHEMA_ONLY), 0);

    @Test
    void existingTypeMayOnlyHaveAdditionalFieldsAtItsEnd() {
        assertThat(findProblems(createSchema("address", "city", "street", "zip")))
                .isEmpty();
        assertThat(findProblems(REORDERED)).first().asString().contains("Type shop.address");
        assertThat(findProblems(createSchema("address", "road", "town")))
                .first()
                .asString()
                .contains("Type shop.address");
    }

    @Test
    void emptyTableWhoseColumnHasAnotherTypeWithReorderedFieldsIsNotFilled() {
        assertThat(findProblems(createSchema("location", "street", "city")))
                .singleElement()
                .asString()
                .contains("conflicting definition");
    }

    @Test
    void schemaFromTheTargetMustHaveTheSavedFieldOrder() {
        Findings findings = new Findings();

        SchemaChoice.checkFieldNames(createSource(SAVED), SAVED, REQUEST, findings);
        assertThat(findings.getProblems()).isEmpty();
        SchemaChoice.checkFieldNames(createSource(REORDERED), SAVED, REQUEST, findings);
        assertThat(findings.getProblems()).singleElement().asString().contains("column homes of table shop.people");
    }

    @Test
    void typeThatAnotherClientCreatesAfterPlanningFailsTheCreation() {
        ClusterSchema.Builder current = REORDERED.toBuilder();
        current.getTablesBuilder(0).setFillingRestoreId(ID.value());
        SchemaSteps steps = new SchemaSteps(ID, new Epoch(1), new SchemaIndex(current.build()));

        assertThatThrownBy(() -> steps.createKeyspace(SAVED.getKeyspaces(0))).hasMessageContaining("type shop.address");
        assertThatThrownBy(() -> steps.createTable(
                        TablePlan.newBuilder().setTarget(SAVED.getTables(0)).build()))
                .hasMessageContaining("type of column homes");
    }

    private static List<String> findProblems(ClusterSchema targetSchema) {
        Findings findings = new Findings();
        RestoreSource source = createSource(SAVED);
        RestoreTarget target =
                new RestoreTarget(targetSchema, List.of(), Set.of(), Set.of(), Set.of(), Repetition.NONE);
        assertThat(new RestorePlanner(ID, REQUEST, target, findings)
                        .planRestore(source, new SourceSelection(source, REQUEST, findings))
                        .getTablesList())
                .hasSize(1);
        return findings.getProblems();
    }

    private static RestoreSource createSource(ClusterSchema schema) {
        return new RestoreSource(
                BackupId.parse("20270108T020000Z-000001"),
                BlobReference.getDefaultInstance(),
                RootManifest.getDefaultInstance(),
                schema,
                new BackupDamage(),
                false);
    }

    /** Returns a table with a list of a user type, whose fields are all text. */
    private static ClusterSchema createSchema(String typeName, String... fieldNames) {
        DataType.Builder type =
                DataType.newBuilder().setKind(DataType.Kind.USER).setName(typeName);
        for (String fieldName : fieldNames) {
            type.addFieldNames(fieldName)
                    .addParameters(
                            DataType.newBuilder().setKind(DataType.Kind.NATIVE).setName("text"));
        }
        return ClusterSchema.newBuilder()
                .addKeyspaces(KeyspaceDefinition.newBuilder()
                        .setName("shop")
                        .addTypes(UserTypeDefinition.newBuilder().setType(type)))
                .addTables(TableDefinition.newBuilder()
                        .setId(new TableId(new UUID(0, 1)).toBytes())
                        .setKeyspace("shop")
                        .setName("people")
                        .addColumns(ColumnDefinition.newBuilder()
                                .setName("homes")
                                .setType(DataType.newBuilder()
                                        .setKind(DataType.Kind.LIST)
                                        .addParameters(type))))
                .build();
    }
}
