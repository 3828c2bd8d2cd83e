package io.schemafence.repository.catalog;

import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import java.util.List;

/**
 * Lets a process tell all others that it has seen a record that the log no longer holds. A witness is an empty object
 * whose name starts with that record's position and hash. It stops every writer until the record returns or a repair
 * dismisses the witness.
 */
final class Witnesses {
    /** Stands for the hash of a lost record that nobody remembers. Any record at the position matches it. */
    static final String ANY_SHA256 = "0".repeat(64);

    /** No record matches this hash. */
    static final String NO_SHA256 = "f".repeat(64);

    private static final String PREFIX = ObjectKeys.CATALOG_PREFIX + "witnesses/";

    private static final String REPAIR_COUNT_SEPARATOR = "-r";

    private final ObjectStore store;

    Witnesses(ObjectStore store) {
        this.store = store;
    }

    /** States that {@code stored} lacks a record. The next repair after {@code stored} dismisses the witness. */
    void writeWitness(long position, String sha256, CatalogState stored) {
        store.createIfAbsent(
                formatKey(position, sha256)
                        + REPAIR_COUNT_SEPARATOR
                        + stored.repairs().recordHashes().size(),
                new byte[0]);
    }

    /** Writes a witness that only a repair that has listed it dismisses. */
    void writeUniqueWitness(long position, String sha256) {
        ObjectWrites.writeObject(
                store,
                () -> formatKey(position, sha256) + "-" + ObjectKeys.createToken(),
                ObjectContent.of(new byte[0]));
    }

    List<String> listNames() {
        return store.list(PREFIX)
                .map(object -> object.key().substring(PREFIX.length()))
                .filter(name -> name.matches("[0-9]{12}-[0-9a-f]{64}-([0-9a-f]+|r[0-9]{1,9})"))
                .toList();
    }

    static boolean isDismissed(String name, RepairState repairs) {
        String[] parts = name.split(REPAIR_COUNT_SEPARATOR);
        return parts.length == 1
                ? repairs.dismissedWitnesses().contains(name)
                : Integer.parseInt(parts[1]) < repairs.recordHashes().size();
    }

    static long parsePosition(String name) {
        return Long.parseLong(name.split("-")[0]);
    }

    static boolean matchesLog(String name, RecordLog log) {
        String sha256 = name.split("-")[1];
        return sha256.equals(ANY_SHA256) || log.containsRecord(parsePosition(name), sha256);
    }

    private static String formatKey(long position, String sha256) {
        return PREFIX + RecordLog.formatPosition(position) + "-" + sha256;
    }
}
