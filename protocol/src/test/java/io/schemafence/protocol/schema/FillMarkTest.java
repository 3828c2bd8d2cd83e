package io.schemafence.protocol.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.format.TableDefinition;
import java.util.Map;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FillMarkTest {
    private static final String RESTORE_ID = "restore-20270108T020000Z-7f3a9c";

    @Property(seed = "1")
    void markDisablesCompactionAndDecodesToTheOriginal(
            @ForAll String comment, @ForAll Optional<Boolean> compactionEnabled) {
        TableDefinition.Builder table = TableDefinition.newBuilder().setFillingRestoreId(RESTORE_ID);
        table.getOptionsBuilder().putCompaction("class", "SizeTieredCompactionStrategy");
        compactionEnabled.ifPresent(enabled -> table.getOptionsBuilder().putCompaction("enabled", enabled.toString()));
        if (!comment.isEmpty()) {
            table.getAnnotationsBuilder().setComment(comment);
        }

        TableDefinition encoded = FillMark.encode(table.build());

        assertThat(encoded.getOptions().getCompactionOrThrow("enabled")).isEqualToIgnoringCase("false");
        assertThat(FillMark.findRestoreId(encoded.getAnnotations().getComment(), Map.of()))
                .contains(RESTORE_ID);
        assertThat(FillMark.decode(encoded)).isEqualTo(table.build());
        assertThat(FillMark.decode(encoded.toBuilder().clearAnnotations().build()))
                .as("the table after a client has replaced its comment")
                .isEqualTo(table.clearAnnotations()
                        .setFillingRestoreId(FillMark.UNKNOWN_RESTORE_ID)
                        .build());
    }

    @Property(seed = "2")
    void markOnAColumnDecodesToTheOriginalAndOutlastsTheTableOptions(@ForAll String comment) {
        TableDefinition.Builder table =
                TableDefinition.newBuilder().setFillingRestoreId(RESTORE_ID).setFillMarkOnColumn(true);
        table.getOptionsBuilder().putCompaction("class", "SizeTieredCompactionStrategy");
        table.addColumnsBuilder().setName("k");
        if (!comment.isEmpty()) {
            table.getColumnsBuilder(0).getAnnotationsBuilder().setComment(comment);
        }

        TableDefinition encoded = FillMark.encode(table.build());

        assertThat(FillMark.decode(encoded)).isEqualTo(table.build());
        assertThat(FillMark.decode(encoded.toBuilder()
                        .clearAnnotations()
                        .setOptions(table.getOptions())
                        .build()))
                .isEqualTo(
                        table.setFillingRestoreId(FillMark.UNKNOWN_RESTORE_ID).build());
    }
}
