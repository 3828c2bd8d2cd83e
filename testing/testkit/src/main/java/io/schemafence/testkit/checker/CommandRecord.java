package io.schemafence.testkit.checker;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** One {@code schemafence --json} command that a client ran, and what it got back. */
public record CommandRecord(List<String> arguments, long startMicros, long endMicros, int exitCode, JsonNode output) {
    /** Returns the backups that the output describes. */
    @JsonIgnore
    public List<JsonNode> getBackups() {
        return switch (arguments.get(0)) {
            case "list" -> exitCode == 0 ? output.valueStream().toList() : List.of();
            case "backup", "show" -> output.has("coverage") ? List.of(output) : List.of();
            default -> List.of();
        };
    }
}
