package io.schemafence.plugin.restore;

import static java.util.Objects.requireNonNull;

import io.schemafence.protocol.plugin.InputFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.compression.CompressionDictionary;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.schema.SystemDistributedKeyspace;

/** Registers saved compression dictionaries under the name and ID that a table has on this cluster. */
final class DictionaryImport {
    private DictionaryImport() {}

    /** Makes later flushes and compactions use the newest dictionary. Repeating it changes nothing. */
    static void importDictionaries(ColumnFamilyStore table, List<InputFile> files) throws IOException {
        if (!table.metadata().params.compression.isDictionaryCompressionEnabled()) {
            return;
        }
        String tableId = table.metadata().id.toLongString();
        Set<Long> importedIds = new HashSet<>();
        for (InputFile file : files) {
            CompressionDictionary dictionary = requireNonNull(CompressionDictionary.deserialize(
                    new DataInputBuffer(Files.readAllBytes(Path.of(file.getPath()))), null));
            if (importedIds.add(dictionary.dictId().id)) {
                SystemDistributedKeyspace.storeCompressionDictionary(
                        table.getKeyspaceName(), table.getTableName(), tableId, dictionary);
                table.compressionDictionaryManager().add(dictionary);
            }
        }
    }
}
