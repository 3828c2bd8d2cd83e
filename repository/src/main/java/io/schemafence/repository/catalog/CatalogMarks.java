package io.schemafence.repository.catalog;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.schemafence.store.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A mark names a catalog and its newest record. Kept outside the repository, it shows a rollback that leaves no evidence
 * inside. It consists of the catalog's ID, the record's position and hash, the hashes of the repairs before it, and the
 * hash of its address.
 */
public final class CatalogMarks {
    private final ObjectStore store;
    private final Catalog catalog;

    public CatalogMarks(ObjectStore store, Catalog catalog) {
        this.store = store;
        this.catalog = catalog;
    }

    /** Returns the mark of {@code state}, with one request. */
    public String createMark(CatalogState state) {
        return Streams.concat(
                        Stream.of(
                                readCatalogId(state),
                                Long.toString(state.position()),
                                state.log().sha256()),
                        state.repairs().recordHashes().stream(),
                        Stream.of(hashText(String.valueOf(state.log().location()))))
                .collect(Collectors.joining(" "));
    }

    /**
     * Stops all writers if the catalog lacks the record of {@code mark}, unless a repair has accepted a loss since.
     * Ignores a malformed mark, and one of another repository.
     *
     * @throws CatalogFaultException if the catalog has lost records
     */
    public void checkMark(String mark) {
        String recordMark = PointMarks.removePoint(mark);
        if (!recordMark.matches("[0-9a-f]{64} [0-9]{1,12}( [0-9a-f]{64})+")) {
            return;
        }
        List<String> fields = Splitter.on(' ').splitToList(recordMark);
        long position = Long.parseLong(fields.get(1));
        if (new RecordLog(store).containsRecord(position, fields.get(2))) {
            return;
        }
        CatalogState state = catalog.confirmState();
        if (fields.get(0).equals(readCatalogId(state))
                && fields.containsAll(state.repairs().recordHashes())) {
            new Witnesses(store).writeWitness(position, fields.get(2), state);
            catalog.confirmState();
        }
    }

    /** Returns whether {@code mark} is that of a repository at the address {@code location}. */
    public static boolean hasLocation(String mark, String location) {
        return PointMarks.removePoint(mark).endsWith(" " + hashText(location));
    }

    /** Differs for a repository that was emptied, and for a copy to which the owner has moved. */
    private String readCatalogId(CatalogState state) {
        String firstSha256 = catalog.findRecord(1).map(CatalogRecord::sha256).orElse("");
        return hashText(firstSha256 + state.log().location());
    }

    private static String hashText(String text) {
        return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString();
    }
}
