package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.WriterId;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the catalog from the store alone, without any cached state, and looks for evidence of lost records. */
final class CatalogLoader {
    private final ObjectStore store;
    private final RecordLog log;

    CatalogLoader(ObjectStore store) {
        this.store = store;
        log = new RecordLog(store);
    }

    /**
     * The state after the longest unbroken chain of records.
     *
     * @param fault the evidence that the log once held other records, or null
     * @param needsWitness whether only the listing of {@code backups/}, which readers omit, shows the fault
     * @param foreignCheckpoints the keys of the checkpoints whose records the log lacks
     */
    record LoadedCatalog(
            CatalogState state, @Nullable String fault, boolean needsWitness, List<String> foreignCheckpoints) {}

    /** Lists the evidence before it reads the log, so that a concurrent append is never taken for a lost record. */
    LoadedCatalog loadCatalog(boolean checksWriters) {
        List<String> witnesses = new Witnesses(store).listNames();
        List<WriterId> writers = checksWriters ? listWriters(ObjectKeys.BACKUPS_PREFIX) : List.of();
        List<String> foreignCheckpoints = new ArrayList<>();
        CatalogState checkpoint = new Checkpoints(store).readNewest(log, foreignCheckpoints::add);
        long lastPosition = log.findLastPosition(RecordLog.PREFIX);
        CatalogState state = log.replayRecords(checkpoint);
        Optional<String> fault = state.position() < lastPosition
                ? Optional.of("record " + RecordLog.getKey(state.position() + 1)
                        + " was deleted, is corrupt, or does not follow the record before it")
                : findLostRecord(state, witnesses)
                        .or(() -> foreignCheckpoints.stream()
                                .findFirst()
                                .map(key -> "the log lacks the record of checkpoint " + key));
        Optional<String> lostBackup = fault.isPresent() ? Optional.empty() : findLostBackup(state, writers);
        return new LoadedCatalog(
                state, fault.or(() -> lostBackup).orElse(null), lostBackup.isPresent(), foreignCheckpoints);
    }

    /** Returns the writers that have a directory directly under {@code prefix}. */
    List<WriterId> listWriters(String prefix) {
        return store.listDirectories(prefix).stream()
                .filter(WriterId::isValid)
                .map(WriterId::parse)
                .toList();
    }

    static String describeLostRecord(long position) {
        return "record " + RecordLog.getKey(position) + " has disappeared or was replaced";
    }

    private Optional<String> findLostRecord(CatalogState state, List<String> witnesses) {
        return witnesses.stream()
                .filter(name -> !Witnesses.isDismissed(name, state.repairs()))
                .filter(name -> Witnesses.parsePosition(name) > state.position() || !Witnesses.matchesLog(name, log))
                .findFirst()
                .map(name -> describeLostRecord(Witnesses.parsePosition(name)));
    }

    /** A removed backup's directory can outlive its last record, but only with schema layers in it. */
    private Optional<String> findLostBackup(CatalogState state, List<WriterId> writers) {
        Set<WriterId> known = state.getKnownWriters();
        return writers.stream()
                .filter(id -> !known.contains(id)
                        && !state.repairs().unlistedWriters().contains(id))
                .flatMap(id -> store.list(ObjectKeys.getBackupPrefix(id)))
                .map(StoredObject::key)
                .filter(key -> ObjectKeys.hasKind(key, "root"))
                .findFirst()
                .map(key -> "the log lacks the backup that wrote " + key);
    }
}
