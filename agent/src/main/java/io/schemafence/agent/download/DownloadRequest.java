package io.schemafence.agent.download;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.selection.TableSelection;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What to download.
 *
 * @param outputDirectory must be empty or absent
 * @param node if present, only this node's files are written
 */
public record DownloadRequest(
        BackupId backupId, Path outputDirectory, TableSelection selection, Optional<HostId> node) {}
