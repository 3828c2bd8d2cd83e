package io.schemafence.repository.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.DroppedColumnDefinition;
import io.schemafence.protocol.format.HeaderColumn;
import io.schemafence.protocol.format.SerializationHeader;
import io.schemafence.protocol.format.TableDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeaderCheckTest {
    private static final ColumnKind REGULAR = ColumnKind.COLUMN_KIND_REGULAR;
    private static final DataType INT = createNativeType("int");
    private static final DataType TEXT = createNativeType("text");

    private final TableDefinition.Builder table = TableDefinition.newBuilder()
            .addColumns(ColumnDefinition.newBuilder()
                    .setName("id")
                    .setKind(ColumnKind.COLUMN_KIND_PARTITION_KEY)
                    .setType(INT));

    @Test
    void unknownColumnIsNamed() {
        assertThat(checkColumn(INT)).singleElement().asString().contains("column value", "no live or dropped column");
    }

    @Test
    void liveColumnNeedsTheSameKindAndType() {
        addLiveColumn(ColumnKind.COLUMN_KIND_STATIC, INT);
        assertThat(checkColumn(INT)).singleElement().asString().contains("regular int", "static int");
        table.getColumnsBuilder(1).setKind(REGULAR);
        assertThat(checkColumn(INT)).isEmpty();
        assertThat(checkColumn(TEXT)).hasSize(1);
    }

    @Test
    void userTypeMayHaveGainedFieldsButNotLostAny() {
        addLiveColumn(REGULAR, createType(DataType.Kind.USER, true, INT, TEXT));
        assertThat(checkColumn(createType(DataType.Kind.USER, true, INT))).isEmpty();
        assertThat(checkColumn(createType(DataType.Kind.USER, true, INT, TEXT, INT)))
                .hasSize(1);
        assertThat(checkColumn(createType(DataType.Kind.USER, false, INT))).hasSize(1);
    }

    @Test
    void droppedUserTypeIsRecordedAsATuple() {
        addDroppedColumn(createType(DataType.Kind.TUPLE, false, INT, TEXT));
        assertThat(checkColumn(createType(DataType.Kind.USER, true, INT))).isEmpty();
        assertThat(checkColumn(createType(DataType.Kind.USER, true, TEXT))).hasSize(1);
    }

    @Test
    void dropRecordDescribesCellsWhoseNameAKeyColumnHasTaken() {
        table.getColumnsBuilder(0).setName("value");
        addDroppedColumn(TEXT);
        assertThat(checkColumn(createNativeType("ascii"))).isEmpty();
        assertThat(checkColumn(INT)).hasSize(1);
    }

    @Test
    void clusteringOrderMustMatch() {
        addLiveColumn(ColumnKind.COLUMN_KIND_CLUSTERING, INT);
        SerializationHeader header = SerializationHeader.newBuilder()
                .addPartitionKeyTypes(INT)
                .addClusteringTypes(INT.toBuilder().setReversed(true))
                .build();
        assertThat(HeaderCheck.findMismatches(header, table.build()))
                .singleElement()
                .asString()
                .contains("clustering", "DESC");
    }

    private List<String> checkColumn(DataType writtenType) {
        return HeaderCheck.findMismatches(
                SerializationHeader.newBuilder()
                        .addPartitionKeyTypes(INT)
                        .addColumns(HeaderColumn.newBuilder()
                                .setName("value")
                                .setKind(REGULAR)
                                .setType(writtenType))
                        .build(),
                table.build());
    }

    private void addLiveColumn(ColumnKind kind, DataType type) {
        table.addColumns(
                ColumnDefinition.newBuilder().setName("value").setKind(kind).setType(type));
    }

    private void addDroppedColumn(DataType type) {
        table.addDroppedColumns(DroppedColumnDefinition.newBuilder()
                .setName("value")
                .setKind(REGULAR)
                .setType(type));
    }

    private static DataType createNativeType(String name) {
        return DataType.newBuilder().setKind(DataType.Kind.NATIVE).setName(name).build();
    }

    private static DataType createType(DataType.Kind kind, boolean multiCell, DataType... parameters) {
        return DataType.newBuilder()
                .setKind(kind)
                .setName("address")
                .setMultiCell(multiCell)
                .addAllParameters(List.of(parameters))
                .build();
    }
}
