package io.schemafence.agent.reuse;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.store.ObjectKeys;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the catalog permits one node's backup to reference, besides its own objects.
 *
 * @param baseManifests the node's manifests in the pinned backups, newest first
 * @param resumableBackups the backups whose partial uploads are pinned
 * @param damagedKeys objects that must not be referenced although they may exist
 * @param retention about how long a backup is retained
 * @param allowsPackCopies whether the manifest may reserve keys for repacking
 */
public record ReuseScope(
        HostId hostId,
        BackupId backupId,
        List<BlobReference> baseManifests,
        List<BackupId> resumableBackups,
        Set<String> damagedKeys,
        Duration retention,
        boolean allowsPackCopies) {
    /** Returns the prefix of the backup's own objects. */
    public String getOwnPrefix() {
        return ObjectKeys.getNodePrefix(hostId, backupId);
    }

    /** Returns the prefixes under which every pack may be referenced. */
    Set<String> getResumablePrefixes() {
        return Stream.concat(resumableBackups.stream(), Stream.of(backupId))
                .map(backup -> ObjectKeys.getNodePrefix(hostId, backup))
                .collect(Collectors.toSet());
    }
}
