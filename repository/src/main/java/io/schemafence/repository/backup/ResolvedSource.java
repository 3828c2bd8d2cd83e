package io.schemafence.repository.backup;

import io.schemafence.repository.catalog.BackupEntry;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The backup or recovery point that a user named.
 *
 * @param warnings not empty if an alias passes over a newer source; the caller must show them
 */
public record ResolvedSource(BackupEntry source, List<String> warnings) {
    ResolvedSource addWarning(Optional<String> warning) {
        return new ResolvedSource(
                source, Stream.concat(warnings.stream(), warning.stream()).toList());
    }
}
