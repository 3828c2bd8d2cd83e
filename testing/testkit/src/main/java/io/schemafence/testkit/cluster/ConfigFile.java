package io.schemafence.testkit.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.testkit.process.Unchecked;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** A schemafence.yaml file. Keys are dotted paths, such as {@code repository.uri}. */
public record ConfigFile(Path path) {
    /** Sets {@code values}, and creates the file if it is missing. Running services read them at their next start. */
    public void putValues(Map<String, ?> values) {
        writeCopy(path, values);
    }

    /** Writes this configuration, with {@code overrides} applied, to {@code targetPath}. */
    public ConfigFile writeCopy(Path targetPath, Map<String, ?> overrides) {
        ObjectNode root = Files.exists(path)
                ? (ObjectNode) Unchecked.call(() -> Documents.YAML.readTree(path.toFile()))
                : Documents.YAML.createObjectNode();
        overrides.forEach((key, value) -> {
            String[] segments = key.split("\\.");
            ObjectNode parent = root;
            for (int index = 0; index < segments.length - 1; index++) {
                parent = parent.withObjectProperty(segments[index]);
            }
            parent.set(segments[segments.length - 1], Documents.YAML.valueToTree(value));
        });
        Documents.writeDocument(Documents.YAML, targetPath, root);
        return new ConfigFile(targetPath);
    }
}
