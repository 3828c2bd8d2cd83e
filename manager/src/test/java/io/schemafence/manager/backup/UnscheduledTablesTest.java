package io.schemafence.manager.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.selection.TableSelection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnscheduledTablesTest {
    @Test
    void pointExcludesMoreThanAThousandTablesThatNoScheduleSelects() {
        ClusterSchema.Builder schema = ClusterSchema.newBuilder();
        IntStream.rangeClosed(0, TableSelection.MAX_GLOB_COUNT)
                .forEach(index -> schema.addTablesBuilder()
                        .setId(ByteString.copyFromUtf8("table" + index))
                        .setKeyspace("tenant" + index)
                        .setName("cache"));
        CapturedMetadata metadata = new CapturedMetadata(schema.build(), CaptureSchemaResponse.getDefaultInstance());

        TableSelection selection = TableSelection.unite(List.of(
                new TableSelection(List.of(), List.of("*.cache")), new TableSelection(List.of("shop.*"), List.of())));

        assertThat(metadata.streamTables(selection)).as("tables of the point").isEmpty();
    }
}
