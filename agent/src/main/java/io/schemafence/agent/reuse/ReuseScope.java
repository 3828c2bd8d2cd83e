package io.schemafence.agent.reuse;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.store.ObjectKeys;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the catalog permits one node's backup or upload session to reference, besides its own objects.
 *
 * @param baseManifests the node's manifests in the pinned backups, newest first
 * @param resumableWriters the backups whose partial uploads are pinned, and the pinned sessions
 * @param damagedKeys objects that must not be referenced although they may exist
 * @param retention about how long a backup is retained
 * @param allowsPackCopies whether the manifest may reserve keys for repacking
 * @param isPoint whether the upload is that of a recovery point, whose {@code writerId} is one of its pinned sessions
 */
public record ReuseScope(
        HostId hostId,
        WriterId writerId,
        List<BlobReference> baseManifests,
        List<WriterId> resumableWriters,
        Set<String> damagedKeys,
        Duration retention,
        boolean allowsPackCopies,
        boolean isPoint) {
    /** Creates the scope of a backup or of a session's own upload. */
    public ReuseScope(
            HostId hostId,
            WriterId writerId,
            List<BlobReference> baseManifests,
            List<WriterId> resumableWriters,
            Set<String> damagedKeys,
            Duration retention,
            boolean allowsPackCopies) {
        this(hostId, writerId, baseManifests, resumableWriters, damagedKeys, retention, allowsPackCopies, false);
    }

    /** Returns whether the upload belongs to no backup. A later cut checks what it references. */
    public boolean isBackground() {
        return writerId instanceof SessionId;
    }

    public boolean hasSessions() {
        return resumableWriters.stream().anyMatch(SessionId.class::isInstance);
    }

    /** Returns the prefix of the upload's own objects. */
    public String getOwnPrefix() {
        return getUploadPrefix(writerId);
    }

    /** Returns the writers of which every object may be referenced. */
    Stream<WriterId> streamWriters() {
        return Stream.concat(resumableWriters.stream(), Stream.of(writerId));
    }

    /** Returns the prefixes under which those writers have stored snapshots. */
    Set<String> getResumablePrefixes() {
        return streamWriters().map(this::getUploadPrefix).collect(Collectors.toSet());
    }

    /** A session's bases outlive its runs, so they are listed separately. */
    private String getUploadPrefix(WriterId writer) {
        return ObjectKeys.getNodePrefix(hostId, writer) + (writer instanceof SessionId ? "bases/" : "");
    }
}
