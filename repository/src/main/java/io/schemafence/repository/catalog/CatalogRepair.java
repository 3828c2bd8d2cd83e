package io.schemafence.repository.catalog;

import com.google.common.collect.Sets;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoreTasks;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes the stored log whole again. It copies what writers once stored, and never creates a start or a commit. */
public final class CatalogRepair {
    private final ObjectStore store;
    private final RecordLog log;
    private final Catalog catalog;
    private List<String> witnesses = List.of();

    public CatalogRepair(ObjectStore store, Clock clock) {
        this.store = store;
        log = new RecordLog(store);
        catalog = new Catalog(store, clock, Runnable::run, null, true);
        // A repair runs without a cluster, so it cannot act for the owner.
        catalog.restrictWriter(recorded -> ClusterMatch.UNRELATED);
    }

    /** Returns a catalog that appends although a fault stops all other writers. */
    public Catalog getCatalog() {
        return catalog;
    }

    /** Returns the evidence of lost records that stops the writers, if there is any. */
    public Optional<String> findFault() {
        return Optional.ofNullable(new CatalogLoader(store).loadCatalog(true).fault());
    }

    /** Returns the objects of the record at {@code position} that must be written again from its intact object, or empty if it has none. */
    public Optional<Map<String, byte[]>> findRecordRepairs(long position) {
        // The second lookup repeats a corrupt read, which alone is no loss.
        return log.findRepairs(position).or(() -> log.findIntactRecord(position).map(record -> Map.of()));
    }

    /** Returns whether {@code key} names the second object of a record. */
    public static boolean isMirrorKey(String key) {
        return key.startsWith(RecordLog.MIRROR_PREFIX);
    }

    /**
     * Links the records after a break in the hash chain to those before it, and returns the positions whose records
     * could not be kept. Every replaced object is saved under {@code catalog/replaced/}. Writers stay stopped until
     * {@link #acceptLoss}, and a repeated or concurrent call writes the same bytes.
     */
    public List<Long> relinkRecords() {
        CatalogLoader.LoadedCatalog stored = new CatalogLoader(store).loadCatalog(false);
        CatalogState state = stored.state();
        new Witnesses(store).writeUniqueWitness(state.position() + 1, Witnesses.NO_SHA256);
        // A later witness reports a deletion that the caller's search for damage may miss.
        witnesses = new Witnesses(store).listNames();
        stored.foreignCheckpoints().forEach(this::saveObject);
        store.delete(stored.foreignCheckpoints());
        long lastPosition =
                Math.max(log.findLastPosition(RecordLog.PREFIX), log.findLastPosition(RecordLog.MIRROR_PREFIX));
        List<Long> lostPositions = new ArrayList<>();
        for (long position = state.position() + 1; position <= lastPosition; position++) {
            CatalogCodec.EncodedRecord encoded = relinkRecord(state, position);
            for (String key : List.of(RecordLog.getKey(position), RecordLog.getMirrorKey(position))) {
                saveObject(key);
                ObjectWrites.overwriteDamagedObject(store, key, encoded.bytes().toByteArray());
            }
            state = state.applyRecord(encoded.record());
            if (encoded.record().event() instanceof RepairEvents.RecordLost) {
                lostPositions.add(position);
            }
        }
        return lostPositions;
    }

    /** Appends the record that lets writers continue. After {@link #relinkRecords}, the caller must have recorded all damage. */
    public void acceptLoss(String actor, String fault) {
        Set<WriterId> writers = listStoredWriters();
        catalog.append(
                actor,
                state -> new RepairEvents.CatalogRepaired(
                        fault, witnesses, List.copyOf(Sets.difference(writers, state.getKnownWriters()))));
    }

    /** Returns the backups and sessions that have stored objects, whether or not the catalog knows them. */
    public Set<WriterId> listStoredWriters() {
        CatalogLoader loader = new CatalogLoader(store);
        return Stream.concat(
                        StoreTasks.listHostIds(store).stream().map(ObjectKeys::getNodePrefix),
                        Stream.of(ObjectKeys.BACKUPS_PREFIX))
                .flatMap(prefix -> loader.listWriters(prefix).stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Skips an object that is absent or cannot be decrypted. */
    private void saveObject(String key) {
        try {
            ObjectWrites.writeObject(
                    store,
                    () -> key.replaceFirst("/", "/replaced/") + "." + ObjectKeys.createToken(),
                    ObjectContent.of(store.get(key)));
        } catch (StoreException e) {
            if (!MetadataCopies.isDamage(e)) {
                throw e;
            }
        }
    }

    private CatalogCodec.EncodedRecord relinkRecord(CatalogState state, long position) {
        Optional<CatalogRecord> record = log.findIntactRecord(position).map(RecordLog.StoredRecord::record);
        return CatalogCodec.encodeRecord(
                record.map(CatalogRecord::header).orElse(RepairEvents.RecordLost.createHeader(position)),
                record.map(present -> salvageEvent(state, present.event())).orElse(RepairEvents.RecordLost.MISSING),
                state.log().sha256(),
                record.map(CatalogRecord::location).orElse(null),
                Math.max(
                        state.log().minWriterVersion(),
                        record.map(CatalogRecord::minWriterVersion).orElse(1)),
                "repair");
    }

    /** Drops expiries and cleanups, since they were decided with backups in view that may be lost. */
    private static CatalogEvent salvageEvent(CatalogState state, CatalogEvent stored) {
        if (stored instanceof RetentionEvents.BackupsExpired || stored instanceof RetentionEvents.CleanupFinished) {
            return new RepairEvents.RecordLost(stored.getTypeName() + " followed a lost record");
        }
        CatalogEvent event = removePins(stored);
        try {
            state.validateEvent(event);
            return event;
        } catch (CatalogRefusalException e) {
            if (event instanceof PointEvents.SeriesOpened opening
                    && !opening.pins().equals(Pins.NONE)) {
                // The points are still readable. See PointSeries#hasLostPins.
                return salvageEvent(state, new PointEvents.SeriesOpened(opening.id(), opening.selection(), Pins.NONE));
            }
            return new RepairEvents.RecordLost(stored.getTypeName() + " depended on a lost record: " + e.getMessage());
        }
    }

    /** A pinned backup or a session may have lost its record. The repair's own record connects all backups instead. */
    private static CatalogEvent removePins(CatalogEvent event) {
        if (event instanceof BackupEvents.BackupStarted start) {
            return new BackupEvents.BackupStarted(
                    start.id(), start.parameters(), start.cluster(), start.managerId(), Pins.NONE);
        } else if (event instanceof BackupEvents.BackupCommitted commit) {
            return new BackupEvents.BackupCommitted(
                    commit.id(),
                    commit.managerId(),
                    commit.result(),
                    commit.reason(),
                    commit.savedNodes(),
                    List.of(),
                    commit.damage());
        }
        return event;
    }
}
