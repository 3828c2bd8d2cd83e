package io.schemafence.manager.simulation;

import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.ConfigureLogResponse;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectNotFoundException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A model of an agent's base and runs. It never looks whether an object exists, so only pins can protect a cut. */
final class SimulatedLogStore {
    private static final long RUN_INTERVAL_MILLIS = 400;

    /** {@code packs} has the row IDs of each pack. */
    private record Base(int generation, int replayFrom, long pinnedAtMillis, Map<BlobReference, BitSet> packs) {}

    private final Environment environment;
    private final SimulatedNode node;
    private final List<LogRun> runs = new ArrayList<>();
    private final List<BlobReference> pendingObjects = new ArrayList<>();
    private ConfigureLogRequest configuration = ConfigureLogRequest.getDefaultInstance();
    private Base base;
    private int storedPosition;
    private boolean running;

    SimulatedLogStore(Environment environment, SimulatedNode node) {
        this.environment = environment;
        this.node = node;
    }

    boolean isRunning() {
        return running;
    }

    /** The base and the runs survive, as in a checkpoint. */
    void restart() {
        configuration = ConfigureLogRequest.getDefaultInstance();
    }

    ConfigureLogResponse configureLog(ConfigureLogRequest request) {
        applyConfiguration(request);
        Predicate<BlobReference> isReferenced = selectProtected(configuration.getBaseManifestsList(), List.of());
        List<BlobReference> needed = Stream.concat(streamObjects(), pendingObjects.stream())
                .filter(isReferenced.negate())
                .toList();
        ConfigureLogResponse.Builder response = ConfigureLogResponse.newBuilder();
        configuration.getOpenSessionIdsList().stream()
                .filter(id -> environment.bug != PlantedBug.NEEDED_SESSION_CLOSED)
                .filter(id -> needed.stream().anyMatch(object -> object.getKey().contains(id)))
                .forEach(response::addNeededSessionIds);
        response.getStatusBuilder().setLogId(running ? "log" : "");
        return response.build();
    }

    /** Returns empty if the attempt must take a snapshot. The future has the manifest's data, or is empty after a failure. */
    Optional<CompletableFuture<Optional<NodeManifest>>> startCut(StartAttemptRequest request) {
        if (request.getSessionIdsCount() == 0) {
            return Optional.empty();
        }
        applyConfiguration(request.getLogConfiguration());
        Predicate<BlobReference> isPinned = environment.bug == PlantedBug.POINT_IGNORES_PINS
                        && !request.getPointSeriesId().isEmpty()
                ? object -> true
                : selectProtected(request.getBaseManifestsList(), request.getSessionIdsList());
        if (!hasValidBase(isPinned) || !request.getSessionIdsList().contains(configuration.getSessionId())) {
            environment.incrementCount("fallback");
            return Optional.empty();
        }
        environment.incrementCount("cut");
        if (environment.bug != PlantedBug.CUT_WITHOUT_SYNC) {
            node.commitLog.syncRecords();
        }
        NodeManifest.Builder data = NodeManifest.newBuilder().addAllLogRuns(runs);
        data.getCutBuilder().setPosition(node.commitLog.getSyncedPosition());
        base.packs().keySet().forEach(pack -> data.addSegmentsBuilder().setIndex(pack));
        CompletableFuture<Optional<NodeManifest>> result = new CompletableFuture<>();
        storeRun(tail -> result.complete(tail.map(run -> data.addLogRuns(run).build())));
        return Optional.of(result);
    }

    private void applyConfiguration(ConfigureLogRequest request) {
        if (request.getCatalogPosition() < configuration.getCatalogPosition()) {
            return;
        }
        configuration = request;
        if (!running && !request.getSessionId().isEmpty()) {
            running = true;
            scheduleStep();
        }
    }

    private void scheduleStep() {
        environment.scheduler.schedule(RUN_INTERVAL_MILLIS, this::runStep);
    }

    private void runStep() {
        running = !configuration.getSessionId().isEmpty();
        if (!running) {
            return;
        }
        node.commitLog.syncRecords();
        Predicate<BlobReference> isProtected =
                selectProtected(configuration.getBaseManifestsList(), configuration.getOpenSessionIdsList());
        if (!hasValidBase(isProtected)
                || (!runs.isEmpty()
                        && environment.scheduler.getTimeMillis() - base.pinnedAtMillis()
                                > configuration.getMaxBaseAgeMillis())) {
            renewBase(isProtected);
        } else if (storedPosition < node.commitLog.getSyncedPosition()) {
            int end = node.commitLog.getSyncedPosition();
            storeRun(run -> {
                run.ifPresent(runs::add);
                if (run.isPresent() || environment.bug == PlantedBug.LOG_GAP_IGNORED) {
                    storedPosition = end;
                }
                scheduleStep();
            });
        } else {
            scheduleStep();
        }
    }

    private void renewBase(Predicate<BlobReference> isProtected) {
        BitSet newRowIds = (BitSet) node.rowIds.clone();
        Base renewed = new Base(
                node.commitLog.getGeneration(),
                node.commitLog.getSyncedPosition(),
                environment.scheduler.getTimeMillis(),
                new LinkedHashMap<>(base == null ? Map.of() : base.packs()));
        // A quarter of the files have been compacted.
        renewed.packs().keySet().removeIf(pack -> !isProtected.test(pack) || environment.random.nextInt(4) == 0);
        renewed.packs().values().forEach(newRowIds::andNot);
        storeObject(newRowIds.toByteArray(), pack -> {
            pack.ifPresent(stored -> renewed.packs().put(stored, newRowIds));
            if (pack.isPresent() || environment.bug == PlantedBug.BASES_MIXED) {
                base = renewed;
                runs.clear();
                storedPosition = renewed.replayFrom();
            }
            scheduleStep();
        });
    }

    private void storeRun(Consumer<Optional<LogRun>> callback) {
        int end = node.commitLog.getSyncedPosition();
        LogRun.Builder run = LogRun.newBuilder()
                .setStart(
                        runs.isEmpty()
                                ? base.replayFrom()
                                : runs.get(runs.size() - 1).getEnd())
                .setEnd(end);
        storeObject(
                node.commitLog.encodeRecords(storedPosition, end),
                object -> callback.accept(
                        object.map(stored -> run.setIndex(stored).build())));
    }

    /** Passes empty to {@code callback} if the write is not acknowledged. It then lands later. */
    private void storeObject(byte[] content, Consumer<Optional<BlobReference>> callback) {
        String key = ObjectKeys.getNodePrefix(node.getHostId(), new SessionId(configuration.getSessionId())) + "pack-"
                + Long.toHexString(environment.random.nextLong()) + "-0";
        BlobReference object = Blobs.createReference(key, 0, content);
        boolean isLate = environment.drawFault("late session write")
                || (node.sessionWritesFail && environment.random.nextBoolean());
        pendingObjects.add(object);
        environment.scheduler.schedule(
                isLate ? environment.random.nextInt(FaultyStore.MAX_DELAY_MILLIS) : node.packUploadMillis,
                () -> environment.store.put(key, content));
        environment.scheduler.schedule(node.packUploadMillis, () -> {
            pendingObjects.remove(object);
            callback.accept(isLate ? Optional.empty() : Optional.of(object));
        });
    }

    private boolean hasValidBase(Predicate<BlobReference> isProtected) {
        return base != null
                && base.generation() == node.commitLog.getGeneration()
                && (environment.bug == PlantedBug.CUT_IGNORES_PINS
                        || streamObjects().allMatch(isProtected));
    }

    private Stream<BlobReference> streamObjects() {
        return Stream.concat(
                Stream.ofNullable(base).flatMap(present -> present.packs().keySet().stream()),
                runs.stream().map(LogRun::getIndex));
    }

    private Predicate<BlobReference> selectProtected(List<BlobReference> manifests, List<String> sessionIds) {
        ReferencedObjects referenced = new ReferencedObjects();
        for (BlobReference manifest : manifests) {
            try {
                referenced.addAll(NodeManifests.read(environment.store, manifest));
            } catch (ObjectNotFoundException e) {
                environment.incrementCount("deleted base manifest");
            }
        }
        return object ->
                referenced.contains(object.getKey()) || sessionIds.stream().anyMatch(object.getKey()::contains);
    }
}
