package io.schemafence.cli.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTreesTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    @Property(seed = "1", tries = 200)
    void preservesDocument(
            @ForAll String text, @ForAll List<Long> numbers, @ForAll double fraction, @ForAll boolean flag)
            throws IOException {
        byte[] document = MAPPER.writeValueAsBytes(
                Arrays.asList(Map.of(text, Map.of("numbers", numbers, "empty", Map.of())), text, fraction, flag, null));
        assertThat(MAPPER.readTree(JsonTrees.format(JsonTrees.parse(document)))).isEqualTo(MAPPER.readTree(document));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{", "{\"status\":", "[1,", "<html>"})
    void refusesTruncatedDocument(String document) {
        assertThatThrownBy(() -> JsonTrees.parse(document.getBytes(StandardCharsets.UTF_8)))
                .isInstanceOf(IOException.class);
    }
}
