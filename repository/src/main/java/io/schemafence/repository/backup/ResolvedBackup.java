package io.schemafence.repository.backup;

import io.schemafence.repository.catalog.BackupEntry;
import java.util.List;

/**
 * The backup that a user named.
 *
 * @param warnings not empty if {@code latest} passes over a newer backup; the caller must show them
 */
public record ResolvedBackup(BackupEntry backup, List<String> warnings) {}
