package io.schemafence.plugin.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.cassandra.tcm.serialization.Version;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LoggedStatementTest {
    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"OLD", "UNKNOWN"})
    void readsEachVersionOfCassandra(Version version) throws IOException {
        assertThat(LoggedStatement.parseEntry(encodeEntry(version.asInt()))).isEmpty();
    }

    @Test
    void refusesAnUnknownVersion() {
        assertThatIOException()
                .isThrownBy(() -> LoggedStatement.parseEntry(encodeEntry(10)))
                .withMessageContaining("serialization version 10");
    }

    private static ByteBuffer encodeEntry(int version) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeByte(version);
        output.writeBoolean(false);
        output.writeUTF("DROP TABLE shop.orders");
        return ByteBuffer.wrap(output.toByteArray());
    }
}
