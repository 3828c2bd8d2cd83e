package io.schemafence.manager.backup;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.SchemaReference;
import java.util.Optional;

/** Remembers the schema against which each agent has last checked a snapshot, and which it probably still holds. Thread-safe. */
public final class AgentSchemas {
    private static final int MAX_AGENT_COUNT = 4096;

    record Version(SchemaReference reference, IndexedSchema schema) {}

    private final Cache<String, Version> versionsByEndpoint =
            CacheBuilder.newBuilder().maximumSize(MAX_AGENT_COUNT).build();

    Optional<Version> findVersion(String endpoint) {
        return Optional.ofNullable(versionsByEndpoint.getIfPresent(endpoint));
    }

    void recordVersion(String endpoint, Version version) {
        versionsByEndpoint.put(endpoint, version);
    }
}
