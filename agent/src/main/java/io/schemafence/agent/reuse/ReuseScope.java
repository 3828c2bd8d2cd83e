package io.schemafence.agent.reuse;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.store.ObjectKeys;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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
 * @param uploadWriterId the writer of new packs and segments: {@code writerId}, or a pinned session while nothing may be
 *     written under a backup, because the catalog may still refuse its start record
 */
public record ReuseScope(
        HostId hostId,
        WriterId writerId,
        List<BlobReference> baseManifests,
        List<WriterId> resumableWriters,
        Set<String> damagedKeys,
        Duration retention,
        boolean allowsPackCopies,
        boolean isPoint,
        WriterId uploadWriterId) {
    public ReuseScope {
        checkArgument(
                uploadWriterId.equals(writerId) || resumableWriters.contains(uploadWriterId),
                "uploadWriterId %s is neither writerId %s nor among resumableWriters %s",
                uploadWriterId,
                writerId,
                resumableWriters);
    }

    /** Creates the scope of a backup or of a session's own upload. */
    public ReuseScope(
            HostId hostId,
            WriterId writerId,
            List<BlobReference> baseManifests,
            List<WriterId> resumableWriters,
            Set<String> damagedKeys,
            Duration retention,
            boolean allowsPackCopies) {
        this(
                hostId,
                writerId,
                baseManifests,
                resumableWriters,
                damagedKeys,
                retention,
                allowsPackCopies,
                false,
                writerId);
    }

    /** Returns whether the upload belongs to no backup. */
    public boolean isBackground() {
        return writerId instanceof SessionId;
    }

    /** Returns whether the upload belongs to neither a backup nor a point. A later cut checks what it references. */
    public boolean isRefresh() {
        return isBackground() && !isPoint;
    }

    /** Returns whether the upload belongs to a backup whose start record may not be stored. */
    public boolean isStartUnconfirmed() {
        return !uploadWriterId.equals(writerId);
    }

    public boolean hasSessions() {
        return resumableWriters.stream().anyMatch(SessionId.class::isInstance);
    }

    /** Returns the prefix of the upload's new packs and segments. */
    public String getOwnPrefix() {
        return ObjectKeys.getNodePrefix(hostId, uploadWriterId);
    }

    /** Returns the prefix of {@code writerId}. */
    public String getWriterPrefix() {
        return ObjectKeys.getNodePrefix(hostId, writerId);
    }

    /** Returns a test of whether a key belongs to a writer of which every object may be referenced. */
    Predicate<String> createResumableFilter() {
        List<String> prefixes = Stream.concat(resumableWriters.stream(), Stream.of(writerId))
                .map(writer -> ObjectKeys.getNodePrefix(hostId, writer))
                .toList();
        return key -> Iterables.any(prefixes, key::startsWith);
    }
}
