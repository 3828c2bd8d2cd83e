package io.schemafence.agent.restore;

import io.schemafence.protocol.id.HostId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** A prototype in which one reader merges all saved nodes of a batch. It handles no damage. */
final class MergerPrototype {
    /** Stands for all saved nodes. */
    static final HostId ALL_SOURCES = new HostId(new UUID(0, 0));

    private MergerPrototype() {}

    /** A file selects the prototype, so that the same warm processes run both designs in turn. */
    static boolean isEnabled() {
        String marker = System.getenv("SCHEMAFENCE_MERGER_MARKER");
        return marker != null && Files.exists(Path.of(marker));
    }
}
