package io.schemafence.plugin.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.schemafence.protocol.log.SkippedUpdate;
import io.schemafence.protocol.plugin.ReusableBuffer;
import java.io.IOException;
import org.apache.cassandra.schema.TableId;
import org.junit.jupiter.api.Test;

class RecordBatchTest {
    @Test
    void refusesOnlyAnUpdateAboveTheLimit() throws IOException {
        TableId tableId = TableId.fromLong(1);
        byte[] bytes = new byte[RecordBatch.MAX_UPDATE_BYTES + 1];
        RecordBatch batch = new RecordBatch(new ReusableBuffer(), 2, (id, position) -> false);

        batch.acceptUpdate(tableId, 1, bytes, 0, RecordBatch.MAX_UPDATE_BYTES);

        assertThat(batch.getFrames().size()).isGreaterThan(RecordBatch.MAX_UPDATE_BYTES);
        assertThatIOException()
                .isThrownBy(() -> batch.acceptUpdate(tableId, 2, bytes, 0, bytes.length))
                .withMessage("An update of table %s has 16777217 bytes; the limit is 16777216", tableId.asUUID());
    }

    @Test
    void skipsAnOversizedUpdateAfterTheLastRequiredPosition() throws IOException {
        byte[] bytes = new byte[RecordBatch.MAX_UPDATE_BYTES + 1];
        RecordBatch batch = new RecordBatch(new ReusableBuffer(), 2, (id, position) -> false);

        batch.acceptUpdate(TableId.fromLong(1), 3, bytes, 0, bytes.length);

        assertThat(batch.getFrames()).isEmpty();
        assertThat(batch.getSkippedUpdates())
                .extracting(SkippedUpdate::getPosition)
                .containsExactly(3L);
    }
}
