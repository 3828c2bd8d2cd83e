package io.schemafence.plugin.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.schemafence.plugin.schema.FilterHistory.FieldRename;
import io.schemafence.plugin.schema.FilterHistoryReader.LogSource;
import io.schemafence.plugin.schema.MetadataLogReader.LogEntry;
import io.schemafence.plugin.worker.WorkerMain;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.exceptions.UnavailableException;
import org.apache.cassandra.tcm.Transformation;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The node's own copy of the log starts at epoch 2, as after a join from a metadata snapshot. */
class FilterHistoryReaderTest {
    private static final List<String> STATEMENTS =
            List.of(renderViewCreation("early"), renderViewCreation("late"), "ALTER TYPE shop.pair RENAME a TO x");

    private boolean isCmsDown = true;
    private final FilterHistoryReader reader = new FilterHistoryReader(
            new LogSource(this::readPage, (firstEpoch, maxEpoch) -> firstEpoch),
            new FilterHistoryReader(
                    new LogSource(FilterHistoryReaderTest::readLocalPage, (firstEpoch, maxEpoch) -> firstEpoch), null));

    @BeforeAll
    static void initializeCassandra() {
        WorkerMain.initializeCassandra();
    }

    @Test
    void viewAfterTheGapNeedsNoCms() {
        FilterHistory history = readHistory("late");

        assertThat(history.isComplete()).isTrue();
        assertThat(history.renames()).map(FieldRename::epoch).containsExactly(3L);
    }

    @Test
    void viewInTheGapIsUnknownUntilTheCmsAnswers() {
        assertThat(readHistory("early").isComplete()).isFalse();

        isCmsDown = false;
        FilterHistory history = readHistory("early");

        assertThat(history.isComplete()).isTrue();
        assertThat(history.renames()).map(FieldRename::epoch).containsExactly(3L);
    }

    private FilterHistory readHistory(String viewName) {
        return reader.readHistory("shop", viewName, STATEMENTS.size(), STATEMENTS.size());
    }

    private List<LogEntry> readPage(long firstEpoch, long maxEpoch) {
        if (isCmsDown && readLocalPage(firstEpoch, maxEpoch).isEmpty()) {
            throw UnavailableException.create(ConsistencyLevel.QUORUM, 1, 0);
        }
        return List.of(createEntry(firstEpoch));
    }

    private static List<LogEntry> readLocalPage(long firstEpoch, long maxEpoch) {
        return firstEpoch > 1 && firstEpoch <= maxEpoch ? List.of(createEntry(firstEpoch)) : List.of();
    }

    private static LogEntry createEntry(long epoch) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeByte(0);
        output.writeBoolean(false);
        output.writeUTF(STATEMENTS.get(Math.toIntExact(epoch - 1)));
        return new LogEntry(epoch, Transformation.Kind.SCHEMA_CHANGE, ByteBuffer.wrap(output.toByteArray()));
    }

    private static String renderViewCreation(String name) {
        return "CREATE MATERIALIZED VIEW shop." + name
                + " AS SELECT * FROM shop.items WHERE k IS NOT NULL AND c = {a: 1, b: 2} PRIMARY KEY (c, k)";
    }
}
