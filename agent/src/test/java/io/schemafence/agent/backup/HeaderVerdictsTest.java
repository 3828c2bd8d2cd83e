package io.schemafence.agent.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.agent.reuse.TableHeader;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.SchemaLayer;
import io.schemafence.protocol.format.SerializationHeader;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.schema.HeaderCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class HeaderVerdictsTest {
    private static final int TABLE_COUNT = 8;
    private static final int COLUMN_COUNT = 3;
    private static final DataType TYPE =
            DataType.newBuilder().setKind(DataType.Kind.NATIVE).setName("int").build();

    @Property(seed = "1", tries = 50)
    void cachedVerdictsEqualACheckOfEveryHeader(@ForAll long seed) {
        Random random = new Random(seed);
        List<TableHeader> headers = IntStream.range(0, TABLE_COUNT * COLUMN_COUNT)
                .mapToObj(index -> createHeader(index / COLUMN_COUNT, index % COLUMN_COUNT))
                .toList();
        HeaderVerdicts verdicts = new HeaderVerdicts();
        List<List<TableHeader>> groups = new ArrayList<>();
        List<IndexedSchema> history = new ArrayList<>(List.of(IndexedSchema.EMPTY));
        for (int index = 0; index < 100; index++) {
            history.add(history.get(index).applyDelta(generateChange(random)));
            if (random.nextInt(5) == 0) {
                groups.add(Stream.generate(() -> headers.get(random.nextInt(headers.size())))
                        .limit(5)
                        .toList());
            }
            // A backup and a recovery point differ in their segments, and can finish in either order.
            IndexedSchema schema = history.get(Math.max(0, index - random.nextInt(3)));
            List<List<TableHeader>> used =
                    groups.stream().filter(group -> random.nextBoolean()).toList();

            assertThat(verdicts.findUndescribedHeaders(used, schema))
                    .containsExactlyInAnyOrderElementsOf(used.stream()
                            .flatMap(List::stream)
                            .distinct()
                            .filter(header -> schema.findTable(header.tableId().toBytes())
                                    .filter(table -> HeaderCheck.findMismatches(header.header(), table)
                                            .isEmpty())
                                    .isEmpty())
                            .toList());
        }
    }

    private static SchemaLayer generateChange(Random random) {
        SchemaLayer.Builder delta = SchemaLayer.newBuilder();
        TableId id = new TableId(new UUID(1, random.nextInt(TABLE_COUNT)));
        if (random.nextInt(5) == 0) {
            return delta.addRemovedTableIds(id.toBytes()).build();
        }
        TableDefinition.Builder table =
                delta.getSchemaBuilder().addTablesBuilder().setId(id.toBytes());
        IntStream.range(0, COLUMN_COUNT)
                .filter(index -> random.nextInt(4) > 0)
                .forEach(index -> table.addColumnsBuilder()
                        .setName("column" + index)
                        .setKind(ColumnKind.COLUMN_KIND_REGULAR)
                        .setType(TYPE));
        return delta.build();
    }

    private static TableHeader createHeader(int tableIndex, int columnIndex) {
        SerializationHeader.Builder header = SerializationHeader.newBuilder();
        header.addColumnsBuilder()
                .setName("column" + columnIndex)
                .setKind(ColumnKind.COLUMN_KIND_REGULAR)
                .setType(TYPE);
        return new TableHeader(new TableId(new UUID(1, tableIndex)), header.build(), false);
    }
}
