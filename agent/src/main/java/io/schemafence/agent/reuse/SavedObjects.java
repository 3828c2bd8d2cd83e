package io.schemafence.agent.reuse;

import io.schemafence.repository.manifest.NumberedKey;
import java.util.List;
import java.util.stream.Stream;

/** What continuous backup has stored, and no manifest may reference yet: {@code entries}, and the packs and segments of runs. */
public record SavedObjects(List<StoredEntry> entries, List<String> runKeys) {
    public static final SavedObjects NONE = new SavedObjects(List.of(), List.of());

    public Stream<NumberedKey> streamKeys() {
        return Stream.concat(
                StoredEntry.streamObjects(entries), runKeys.stream().map(NumberedKey::parse));
    }
}
