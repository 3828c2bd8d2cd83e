package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import java.util.List;

/** What a running backup or an open upload session may reuse, and cleanup therefore keeps. */
public record Pins(List<BackupId> backups, List<PartialUpload> partialUploads, List<SessionId> sessions) {
    public static final Pins NONE = new Pins(List.of(), List.of(), List.of());

    public Pins {
        backups = List.copyOf(backups);
        partialUploads = List.copyOf(partialUploads);
        sessions = List.copyOf(sessions);
    }
}
