package io.schemafence.acceptance.agent;

import com.google.common.collect.Iterables;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.RootManifests;
import java.util.List;

/** The part of a committed backup that its only node stored. */
record StoredBackup(String id, NodeManifest manifest, List<DataEntry> entries) {
    /** Runs {@code schemafence backup} for one keyspace, and requires a restorable result. */
    static StoredBackup create(TestCluster cluster, String keyspace) {
        return read(
                cluster,
                cluster.runJson("backup", "--include", keyspace + ".*")
                        .get("id")
                        .asText());
    }

    static StoredBackup read(TestCluster cluster, String id) {
        try (Repository repository =
                Repository.openForReading(RepositorySettings.forDirectory(cluster.getRepositoryDirectory()))) {
            BlobReference root = repository
                    .getCatalog()
                    .read()
                    .getBackup(BackupId.parse(id))
                    .requireResult()
                    .rootManifest();
            NodeManifestReader reader = NodeManifestReader.open(
                    repository.getStore(),
                    RootManifests.read(repository.getStore(), root).getNodes(0).getManifest());
            return new StoredBackup(id, reader.getManifest(), reader.listEntries(tableId -> true));
        }
    }

    List<DataEntry> listEntries(TableId tableId) {
        return entries.stream()
                .filter(entry -> !entry.hasBase() && entry.getTableId().equals(tableId.toBytes()))
                .toList();
    }

    /** Returns the table's files, those of its legacy indexes too, whose names contain {@code namePart}. */
    List<StoredFile> listFiles(TableId tableId, String namePart) {
        return listEntries(tableId).stream()
                .flatMap(entry -> entry.getFilesList().stream())
                .filter(file -> file.getName().contains(namePart))
                .toList();
    }

    StoredFile getOnlyFile(TableId tableId, String namePart) {
        return Iterables.getOnlyElement(listFiles(tableId, namePart));
    }
}
