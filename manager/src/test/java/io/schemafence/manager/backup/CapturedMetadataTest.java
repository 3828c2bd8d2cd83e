package io.schemafence.manager.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.selection.TableSelection;
import java.util.List;
import org.junit.jupiter.api.Test;

class CapturedMetadataTest {
    private final CapturedMetadata metadata = createMetadata();

    @Test
    void selectsViewOnlyWithItsBaseTable() {
        assertThat(metadata.streamTables(excludeTables("shop.cards")))
                .extracting(TableDefinition::getName)
                .containsExactlyInAnyOrder("orders", "Orders");
        assertThat(metadata.streamTables(excludeTables("shop.?rders")))
                .extracting(TableDefinition::getName)
                .containsExactlyInAnyOrder("cards", "by_owner");
    }

    @Test
    void refusesExcludeGlobThatMatchesOnlyInLowerCase() {
        assertThatThrownBy(() -> metadata.checkSelection(excludeTables("Shop.Cards")))
                .hasMessageContaining("Shop.Cards");
    }

    @Test
    void scheduledBackupOmitsATableThatIsExcludedInAnotherCase() {
        assertThatCode(() -> metadata.checkAnyTableMatches(excludeTables("shop.Cards")))
                .doesNotThrowAnyException();
        assertThat(metadata.findTablesExcludedInOtherCase(excludeTables("shop.Cards")))
                .extracting(TableProblem::getTable)
                .containsExactlyInAnyOrder("cards", "by_owner");
    }

    @Test
    void exactIncludeGlobKeepsATableThatIsExcludedInAnotherCase() {
        TableSelection selection = new TableSelection(List.of("*", "shop.cards"), List.of("shop.Cards"));
        assertThatCode(() -> metadata.checkSelection(selection)).doesNotThrowAnyException();
        assertThat(metadata.findTablesExcludedInOtherCase(selection)).isEmpty();
    }

    @Test
    void includeGlobOfAViewMatchesOnlyWithItsBaseTable() {
        assertThat(metadata.findUnmatchedIncludes(
                        new TableSelection(List.of("shop.by_owner", "shop.orders"), List.of())))
                .containsExactly("shop.by_owner");
        assertThat(metadata.findUnmatchedIncludes(
                        new TableSelection(List.of("shop.by_owner", "shop.cards"), List.of())))
                .isEmpty();
    }

    @Test
    void acceptsExcludeGlobOfQuotedAbsentOrExcludedTable() {
        assertThatCode(() ->
                        metadata.checkSelection(excludeTables("shop.Orders", "Absent.*", "Shop.Cards", "shop.cards")))
                .doesNotThrowAnyException();
    }

    private static TableSelection excludeTables(String... globs) {
        return new TableSelection(List.of(), List.of(globs));
    }

    private static CapturedMetadata createMetadata() {
        ClusterSchema.Builder schema = ClusterSchema.newBuilder();
        for (String name : List.of("orders", "Orders", "cards")) {
            schema.addTablesBuilder()
                    .setId(ByteString.copyFromUtf8(name))
                    .setKeyspace("shop")
                    .setName(name);
        }
        schema.addTablesBuilder()
                .setId(ByteString.copyFromUtf8("by_owner"))
                .setKeyspace("shop")
                .setName("by_owner")
                .getViewBuilder()
                .setBaseTableName("cards");
        return new CapturedMetadata(schema.build(), CaptureSchemaResponse.getDefaultInstance());
    }
}
