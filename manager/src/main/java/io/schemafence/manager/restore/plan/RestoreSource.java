package io.schemafence.manager.restore.plan;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.verify.BackupDamage;

/**
 * A committed backup, as a restore reads it.
 *
 * @param schema the proven schema, or the one that the operator chose; its table IDs are those of the backup's files
 */
public record RestoreSource(
        BackupId id,
        BlobReference rootReference,
        RootManifest root,
        ClusterSchema schema,
        BackupDamage damage,
        boolean isSafetyBackup) {
    public RestoreSource(BackupEntry entry, RootManifest root, ClusterSchema schema, BackupDamage damage) {
        this(entry.id(), entry.requireResult().rootManifest(), root, schema, damage, entry.isSafetyBackup());
    }
}
