package io.schemafence.plugin.ddl;

import io.schemafence.plugin.node.PluginDirectory;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.replica.LedgerFiles;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.schema.InspectTablesRequest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Collectors;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.TableMetadata;

/** This node's durable record of the backup from which each table was restored. Thread-safe. */
public final class RestoredTables {
    private static final String COPY_MARKER = "restored-copy";

    /** Returns {@code NodeState.has_restored_copy}. */
    public static boolean hasRestoredCopy(Path pluginDirectory) {
        return Files.exists(pluginDirectory.resolve(COPY_MARKER));
    }

    /** Returns {@code restored_backup_ids}. After an I/O error, the tables count as not restored, and no restore fails. */
    synchronized Map<String, String> applyRequest(InspectTablesRequest request) {
        try {
            Path file = PluginDirectory.open().getPath().resolve("restored-tables.properties");
            if (request.getRecordRestoredCopy()) {
                LedgerFiles.replaceFile(file.resolveSibling(COPY_MARKER), new byte[0]);
            }
            if (!request.getRestoredBackupId().isEmpty()) {
                recordRestore(file, request);
            }
            return request.getReadRestoredBackupIds() ? readBackupIds(file, request) : Map.of();
        } catch (IOException e) {
            PluginThreads.logFailure("Cannot access the record of restored tables", e);
            return Map.of();
        }
    }

    /** Records the request's {@code restored_backup_id} for its tables, and removes dropped and truncated tables. */
    private static void recordRestore(Path file, InspectTablesRequest request) throws IOException {
        Properties backupIds = readFile(file);
        backupIds
                .keySet()
                .retainAll(Schema.instance.distributedKeyspaces().stream()
                        .flatMap(keyspace -> keyspace.tables.stream())
                        .map(RestoredTables::getKey)
                        .collect(Collectors.toSet()));
        findTables(request).forEach(table -> backupIds.setProperty(getKey(table), request.getRestoredBackupId()));
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        backupIds.store(content, "Backup IDs by table ID and truncation time");
        LedgerFiles.replaceFile(file, content.toByteArray());
    }

    /** Returns the recorded backup IDs of the request's tables, by qualified name. */
    private static Map<String, String> readBackupIds(Path file, InspectTablesRequest request) throws IOException {
        Properties backupIds = readFile(file);
        Map<String, String> idsByName = new HashMap<>();
        for (TableMetadata table : findTables(request)) {
            String backupId = backupIds.getProperty(getKey(table));
            if (backupId != null) {
                idsByName.put(table.keyspace + "." + table.name, backupId);
            }
        }
        return idsByName;
    }

    private static Properties readFile(Path file) throws IOException {
        Properties backupIds = new Properties();
        if (Files.exists(file)) {
            try {
                backupIds.load(new ByteArrayInputStream(Files.readAllBytes(file)));
            } catch (IllegalArgumentException e) {
                PluginThreads.logFailure("File " + file + " is corrupt", e);
            }
        }
        return backupIds;
    }

    private static String getKey(TableMetadata table) {
        return table.id.asUUID() + "@" + SystemKeyspace.getTruncatedAt(table.id);
    }

    private static List<TableMetadata> findTables(InspectTablesRequest request) {
        return request.getTableIdsList().stream()
                .map(id -> Schema.instance.getTableMetadata(org.apache.cassandra.schema.TableId.fromUUID(
                        TableId.fromBytes(id).value())))
                .filter(Objects::nonNull)
                .toList();
    }
}
