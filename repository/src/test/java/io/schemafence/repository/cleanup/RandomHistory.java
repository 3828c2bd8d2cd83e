package io.schemafence.repository.cleanup;

import static io.schemafence.repository.catalog.CatalogFixture.HOSTS;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RingNode;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestoreEvents;
import io.schemafence.repository.catalog.RestoreProgress;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.catalog.ReuseState;
import io.schemafence.repository.catalog.SessionEvents;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Overlapping backups, restores and expiries, with real manifests over one-byte objects. Each backup reuses a random
 * part of all that it pinned, and the history keeps its own record of what each one needs.
 */
public final class RandomHistory {
    private static final TableSelection ONE_TABLE = new TableSelection(List.of("shop.orders"), List.of());

    private final CatalogFixture fixture;
    private final ObjectStore store;
    private final Random random;
    private final Map<BackupId, List<String>> dataKeys = new HashMap<>();
    private final Map<BackupId, List<String>> manifestKeys = new HashMap<>();
    private final Map<SessionId, List<String>> sessionKeys = new HashMap<>();
    private boolean sessionsEnabled;

    public RandomHistory(CatalogFixture fixture, Random random) {
        this.fixture = fixture;
        this.store = fixture.getStore();
        this.random = random;
    }

    /** From now on, the random steps also open and close sessions. */
    public void enableSessions() {
        sessionsEnabled = true;
        openSession();
    }

    /** Opens a session, whose objects the backups that pin it may reuse. */
    void openSession() {
        SessionId id = SessionId.generate(
                Instant.ofEpochSecond(fixture.getCatalog().read().position()), random);
        fixture.append(new SessionEvents.SessionOpened(id, Pins.NONE));
        sessionKeys.put(
                id,
                HOSTS.stream()
                        .map(hostId -> ObjectKeys.getNodePrefix(hostId, id) + "pack-a-0")
                        .toList());
        sessionKeys.get(id).forEach(key -> store.put(key, new byte[1]));
    }

    /** Closes all but the newest {@code keptCount} sessions. */
    void closeSessions(int keptCount) {
        Set<SessionId> open = fixture.getCatalog().read().sessions().open().keySet();
        open.stream()
                .limit(Math.max(0, open.size() - keptCount))
                .forEach(id -> fixture.append(new SessionEvents.SessionClosed(id)));
    }

    public void takeRandomStep() {
        if (sessionsEnabled && random.nextInt(6) == 0) {
            openSession();
            closeSessions(random.nextInt(4));
        }
        CatalogState state = fixture.getCatalog().read();
        List<BackupEntry> backups = state.listBackups();
        Optional<BackupId> running =
                selectAny(backups.stream().filter(BackupEntry::isRunning).map(BackupEntry::id));
        switch (random.nextInt(10)) {
            case 0 -> startBackup(random.nextBoolean() ? ONE_TABLE : TableSelection.ALL);
            case 1 ->
                running.ifPresent(id -> fixture.append(
                        new BackupEvents.BackupAborted(id, null, CatalogFixture.REASON, selectHosts(2))));
            case 2, 3 ->
                selectAny(backups.stream().filter(backup -> !backup.isRunning()))
                        .ifPresent(backup -> expireBackup(backup.id()));
            case 4 ->
                selectAny(state.restores().values().stream().filter(RestoreEntry::isRunning))
                        .ifPresentOrElse(
                                restore -> fixture.append(new RestoreEvents.RestoreEnded(
                                        restore.id(),
                                        null,
                                        null,
                                        RestoreProgress.createInitial(List.of(), List.of()),
                                        true)),
                                () -> selectAny(backups.stream().filter(BackupEntry::isCommitted))
                                        .ifPresent(backup -> fixture.startRestore(backup.id())));
            default -> commitBackup(running.orElseGet(() -> startBackup(TableSelection.ALL)), selectHosts(8));
        }
    }

    /** Takes a backup that also references {@code key}, which {@code session} wrote. */
    BackupId takeBackup(SessionId session, String key) {
        BackupId id = startBackup(TableSelection.ALL);
        dataKeys.get(id).add(key);
        commitBackup(id, List.of(), List.of(session));
        return id;
    }

    /** Keeps later backups from reusing {@code key} through the backup {@code id}. */
    void forgetKey(BackupId id, String key) {
        dataKeys.get(id).remove(key);
    }

    public BackupId takeBackup() {
        BackupId id = startBackup(TableSelection.ALL);
        commitBackup(id, List.of());
        return id;
    }

    public void expireBackup(BackupId id) {
        fixture.append(new RetentionEvents.BackupsExpired(List.of(id)));
    }

    BackupId startBackup(TableSelection selection) {
        BackupId id = fixture.startBackup(selection);
        Pins pins = fixture.getCatalog().read().reuse().pins().get(id);
        Set<String> keys = new TreeSet<>();
        pins.backups().forEach(base -> keys.addAll(dataKeys.get(base)));
        pins.sessions().forEach(session -> keys.addAll(sessionKeys.getOrDefault(session, List.of())));
        pins.partialUploads()
                .forEach(upload -> upload.hostIds().stream()
                        .flatMap(hostId -> store.list(ObjectKeys.getNodePrefix(hostId, upload.backupId())))
                        .forEach(object -> keys.add(object.key())));
        streamOwnKeys(id).forEach(key -> {
            store.put(key, new byte[1]);
            keys.add(key);
        });
        dataKeys.put(
                id,
                keys.stream().filter(key -> random.nextInt(5) > 0).collect(Collectors.toCollection(ArrayList::new)));
        manifestKeys.put(id, new ArrayList<>());
        return id;
    }

    /** Returns what the running and listed backups and the running restores need. */
    Set<String> getNeededKeys() {
        CatalogState state = fixture.getCatalog().read();
        return Stream.concat(
                        state.listBackups().stream()
                                .filter(backup -> backup.getStatus() != BackupStatus.FAILED)
                                .map(BackupEntry::id),
                        state.restores().values().stream()
                                .filter(RestoreEntry::isRunning)
                                .map(RestoreEntry::backupId))
                .flatMap(this::streamKeys)
                .collect(Collectors.toSet());
    }

    /** Returns the needed keys, and those that a running or future backup could choose to reuse. */
    Set<String> getRetainedKeys() {
        ReuseState reuse = fixture.getCatalog().read().reuse();
        Set<String> keys = new HashSet<>(getNeededKeys());
        fixture.getCatalog().read().getProtectedSessions().forEach(id -> keys.addAll(sessionKeys.get(id)));
        reuse.pins().values().stream()
                .flatMap(pins -> pins.backups().stream())
                .flatMap(this::streamKeys)
                .forEach(keys::add);
        reuse.pins().keySet().stream().flatMap(RandomHistory::streamOwnKeys).forEach(keys::add);
        reuse.getProtectedUploads()
                .forEach((id, hostIds) -> hostIds.stream()
                        .map(hostId -> ObjectKeys.getNodePrefix(hostId, id))
                        .forEach(prefix -> keys.addAll(List.of(prefix + "pack-a-0", prefix + "pack-a-1"))));
        return keys;
    }

    private static Stream<String> streamOwnKeys(BackupId id) {
        return Stream.concat(
                        HOSTS.stream().map(hostId -> ObjectKeys.getNodePrefix(hostId, id)),
                        Stream.of(ObjectKeys.getBackupPrefix(id)))
                .flatMap(prefix -> Stream.of(prefix + "pack-a-0", prefix + "pack-a-1"));
    }

    public Stream<String> streamKeys(BackupId id) {
        return Stream.concat(dataKeys.get(id).stream(), manifestKeys.get(id).stream());
    }

    private void commitBackup(BackupId id, List<HostId> missingHosts) {
        commitBackup(id, missingHosts, fixture.getCatalog().read().getPinnedSessions(id));
    }

    private void commitBackup(BackupId id, List<HostId> missingHosts, List<SessionId> sessions) {
        missingHosts.forEach(
                hostId -> dataKeys.get(id).removeIf(key -> key.startsWith(ObjectKeys.getNodePrefix(hostId))));
        RootManifest.Builder root = RootManifest.newBuilder().setBackupId(id.value());
        Map<ByteString, ByteString> embedded = new HashMap<>();
        HOSTS.stream()
                .filter(hostId -> !missingHosts.contains(hostId))
                .forEach(hostId -> root.addNodes(writeNode(id, hostId, embedded)));
        dataKeys.get(id).stream()
                .filter(key -> key.startsWith(ObjectKeys.BACKUPS_PREFIX))
                .map(key -> Blobs.createReference(key, 0, new byte[1]))
                .forEach(layer -> root.getSchemaBuilder()
                        .addLayersBuilder()
                        .setDefinitions(layer)
                        .setCql(layer));
        BlobReference reference =
                RootManifests.writeWithNodes(store, id, root.build(), embedded).reference();
        manifestKeys.get(id).addAll(List.of(reference.getKey(), MetadataCopies.getCopyKey(reference.getKey())));
        fixture.append(CatalogFixture.createCommit(
                id, BackupStatus.RESTORABLE, missingHosts, reference, sessions.toArray(SessionId[]::new)));
    }

    /** Adds the manifest of the last node to {@code embedded}, and stores the others. */
    private SavedNode writeNode(BackupId id, HostId hostId, Map<ByteString, ByteString> embedded) {
        ReferencedObjects objects = new ReferencedObjects();
        dataKeys.get(id).stream()
                .filter(key -> key.startsWith(ObjectKeys.getNodePrefix(hostId)))
                .forEach(objects::add);
        NodeManifest manifest = NodeManifest.newBuilder()
                .setBackupId(id.value())
                .setHostId(hostId.toBytes())
                .addAllObjects(objects.toSeries())
                .build();
        SavedNode.Builder node =
                SavedNode.newBuilder().setNode(RingNode.newBuilder().setHostId(hostId.toBytes()));
        if (hostId.equals(HOSTS.get(HOSTS.size() - 1))) {
            embedded.put(hostId.toBytes(), ByteString.copyFrom(NodeManifests.encodeManifest(manifest)));
            return node.build();
        }
        BlobReference reference = NodeManifests.write(store, manifest);
        manifestKeys.get(id).addAll(List.of(reference.getKey(), MetadataCopies.getCopyKey(reference.getKey())));
        return node.setManifest(reference).build();
    }

    private List<HostId> selectHosts(int oneIn) {
        return HOSTS.stream().filter(hostId -> random.nextInt(oneIn) == 0).toList();
    }

    private <T> Optional<T> selectAny(Stream<T> stream) {
        List<T> items = stream.toList();
        return items.isEmpty() ? Optional.empty() : Optional.of(items.get(random.nextInt(items.size())));
    }
}
