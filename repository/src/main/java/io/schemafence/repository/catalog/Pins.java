package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import java.util.List;

/** What a running backup may reuse, and cleanup therefore keeps. */
public record Pins(List<BackupId> backups, List<PartialUpload> partialUploads) {
    public static final Pins NONE = new Pins(List.of(), List.of());

    public Pins {
        backups = List.copyOf(backups);
        partialUploads = List.copyOf(partialUploads);
    }
}
