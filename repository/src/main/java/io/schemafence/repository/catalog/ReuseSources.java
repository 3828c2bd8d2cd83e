package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import java.util.List;

/**
 * What one node may reuse in one running backup.
 *
 * @param baseBackups pinned backups that hold a manifest of the node, newest first
 * @param partialUploads backups under whose prefix the node may have stored reusable objects, newest first
 * @param damagedKeys objects of the node that must not be reused even if they exist
 */
public record ReuseSources(List<BackupEntry> baseBackups, List<BackupId> partialUploads, List<String> damagedKeys) {}
