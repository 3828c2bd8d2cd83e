package io.schemafence.testkit.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.schemafence.testkit.process.Unchecked;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Reads and writes records as JSON and YAML, with field names in snake case. */
public final class Documents {
    public static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    public static final ObjectMapper YAML = new YAMLMapper();

    private Documents() {}

    /** Replaces {@code file} atomically, so that a concurrent reader sees a whole document. */
    public static void writeDocument(ObjectMapper mapper, Path file, Object document) {
        Unchecked.run(() -> {
            Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
            Files.writeString(
                    temporaryFile, mapper.writerWithDefaultPrettyPrinter().writeValueAsString(document));
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        });
    }
}
