package io.schemafence.agent.restore;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.agent.rate.RateGovernor;
import io.schemafence.agent.restore.estimate.DiskCapacity;
import io.schemafence.agent.restore.estimate.SourceDescriber;
import io.schemafence.agent.restore.peer.PeerChannels;
import io.schemafence.agent.restore.peer.PeerListener;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.agent.restore.worker.SstableWorker;
import io.schemafence.agent.restore.worker.WorkerCommand;
import io.schemafence.protocol.agent.CheckPeersRequest;
import io.schemafence.protocol.agent.CheckPeersResponse;
import io.schemafence.protocol.agent.DescribeSourceRequest;
import io.schemafence.protocol.agent.FreeSpace;
import io.schemafence.protocol.agent.FreeSpaceRequest;
import io.schemafence.protocol.agent.ReadSavedGrantsRequest;
import io.schemafence.protocol.agent.SizeRatios;
import io.schemafence.protocol.agent.SourceDescription;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.fill.UnfinishedRestores;
import io.schemafence.protocol.format.KeyStrings;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.StagingTarget;
import io.schemafence.protocol.plugin.StagingTargetRequest;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.MeteredObjectStore;
import io.schemafence.store.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The restores of this node, and what they share. It ends the work and deletes the files that no manager asks for. Thread-safe. */
public final class NodeStaging implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeStaging.class);
    private static final int MANIFEST_THREAD_COUNT = 8;

    /** A manager polls a running restore every few seconds. */
    private static final Duration ABANDONMENT_TIMEOUT = Duration.ofHours(1);

    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration TRIAL_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration CLEANING_INTERVAL = Duration.ofMinutes(1);

    /** How long the peer port stays open after a manager has asked for a check of it. */
    private static final Duration PEER_CHECK_DURATION = Duration.ofMinutes(1);

    private final StagingClient plugin;
    private final RateGovernor governor;
    private final StagingResources resources;
    private final RestoreServices services;
    private final ExecutorService manifestReaders =
            StagingPipeline.createThreadPool("restore-manifest", MANIFEST_THREAD_COUNT);

    private final Map<RestoreId, RestoreJob> jobs = new ConcurrentHashMap<>();
    private final Map<RestoreId, SourceReader> readers = new HashMap<>();
    private final Map<RestoreId, RestoreServices> servicesByRestore = new HashMap<>();

    /** By restore ID, the time since the last call, or since its directory was first seen. */
    private final Map<String, Stopwatch> idleTimes = new ConcurrentHashMap<>();

    /** Measured at each change, because managers ask every few seconds. */
    private volatile long keptBytes;

    /**
     * Starts no process yet.
     *
     * @param homeDirectory the installation, which has the plugin's jars
     * @param workerDirectory a directory with a short path, which this deletes
     */
    public NodeStaging(
            ObjectStore store,
            PluginClient pluginClient,
            RateGovernor governor,
            PeerListener listener,
            PeerChannels channels,
            Path homeDirectory,
            Path workerDirectory) {
        StagingClient client = new StagingClient(pluginClient);
        this.plugin = client;
        this.governor = governor;
        try {
            StagingDirectories.deleteFiles(workerDirectory, path -> false);
        } catch (IOException e) {
            LOG.warn("Cannot empty {}: {}", workerDirectory, e.toString());
        }
        SstableWorker worker =
                new SstableWorker(workerDirectory, () -> WorkerCommand.forNode(homeDirectory, client.describeNode()));
        MeteredObjectStore meter = new MeteredObjectStore(store);
        resources = new StagingResources(meter, worker, governor.getThrottle());
        services = new RestoreServices(
                client,
                resources,
                meter,
                meter,
                governor,
                new DiskReservations(),
                listener,
                channels,
                new Semaphore(BatchReducer.PREFETCH_BYTES, true));
    }

    SourceDescription describeSource(DescribeSourceRequest request) throws IOException {
        ObjectStore store = resources.getStore();
        Path temporaryDirectory = Path.of(plugin.describeNode().getDataDirectories(0));
        try (SourceNodes sources = new SourceNodes(
                store,
                RootManifests.read(store, request.getPlan().getRootManifest()),
                manifestReaders,
                temporaryDirectory)) {
            return new SourceDescriber(sources, store, manifestReaders, resources.getWorker())
                    .describeSource(request, Instant.now());
        }
    }

    FreeSpace measureFreeSpace(FreeSpaceRequest request) throws IOException {
        if (request.hasRootManifest()) {
            // The worker starts while the manager finishes its plan.
            resources.getWorker().launchProcess();
            var unused = RootManifests.read(resources.getStore(), request.getRootManifest());
        }
        StagingTargetRequest.Builder layouts = StagingTargetRequest.newBuilder();
        request.getAssignedRangesList()
                .forEach(ranges -> layouts.addAssignedRangesBuilder().addAllRanges(ranges.getRangesList()));
        StagingTarget target = plugin.getTarget(layouts.build());
        KeptFiles kept = new KeptFiles(StagingDirectories.forTarget(target));
        return FreeSpace.newBuilder()
                .setFreeBytes(DiskCapacity.computeFreeBytes(request, target) + kept.sumBytes())
                .setReusableBytes(kept.hasKey(request.getStagingKey()) ? kept.sumBytes() : 0)
                .build();
    }

    /** Returns a ratio of 1, which assumes that no row is overwritten, if the trial fails or takes too long. */
    SizeRatios measureSizeRatios(StagingPlan request) throws IOException, InterruptedException {
        ExecutorService executor = StagingPipeline.createThreadPool("restore-trial", 1);
        try (NodePlan plan = resolvePlan(request)) {
            TrialMerge trial =
                    new TrialMerge(resources, plan, plan.getDirectories().createTemporaryPath());
            return executor.submit(trial::measureSizeRatios).get(TRIAL_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException e) {
            LOG.warn("Estimating the restored size without a trial merge: {}", e.toString());
            return SizeRatios.newBuilder().setTotalRatio(1).build();
        } finally {
            executor.shutdownNow();
        }
    }

    Grants readSavedGrants(ReadSavedGrantsRequest request) throws IOException, InterruptedException {
        try (NodePlan plan = resolvePlan(request.getPlan())) {
            return new SavedGrantReader(plan).readGrants(resources, request);
        } catch (RuntimeException e) {
            throw SavedGrantReader.classifyFailure(e);
        }
    }

    KeyStrings readKeyStrings(StagingPlan request) throws IOException, InterruptedException {
        try (NodePlan plan = resolvePlan(request)) {
            return KeyStringReader.readKeyStrings(
                    resources, plan.sources(), plan.tables().get(0), plan.generateTemporaryPath());
        }
    }

    /** Starts a job unless one with the plan's assignment is running. */
    synchronized void startJob(StagingPlan request) throws IOException {
        RestoreId restoreId = new RestoreId(request.getRestoreId());
        governor.setCap(request.getMaxBytesPerSecond());
        if (findJob(restoreId)
                .filter(job -> !job.hasFailed() && job.hasAssignment(request.getAssignmentId()))
                .isEmpty()) {
            FailureIsolation isolation = new FailureIsolation(
                    request.getIsolateTableFailures(),
                    findJob(restoreId).map(RestoreJob::getFailedAttemptCount).orElse(0));
            stopJob(restoreId);
            RestoreServices ownServices = servicesByRestore.computeIfAbsent(
                    restoreId, unused -> services.forRestore(request.getRestoreBytesPerSecond()));
            NodePlan plan = resolvePlan(request, ownServices.meter());
            KeptFiles kept = new KeptFiles(plan.getDirectories());
            kept.adoptFiles(restoreId, request.getStagingKey());
            keptBytes = kept.sumBytes();
            if (request.getBatchesCount() > 0 && !readers.containsKey(restoreId)) {
                plan.getDirectories().checkNotEnded(restoreId);
                readers.put(restoreId, new SourceReader(restoreId, request, plan, ownServices));
            }
            jobs.put(
                    restoreId,
                    new RestoreJob(request, plan, isolation, ownServices, Optional.ofNullable(readers.get(restoreId))));
        }
    }

    CheckPeersResponse checkPeers(CheckPeersRequest request) throws InterruptedException {
        services.listener().leasePort(PEER_CHECK_DURATION);
        return CheckPeersResponse.newBuilder()
                .addAllUnreachableEndpoints(services.channels().findUnreachablePeers(request.getEndpointsList()))
                .build();
    }

    /** Returns the restore's job, and notes that a manager still drives the restore. */
    Optional<RestoreJob> findJob(RestoreId restoreId) {
        idleTimes.put(restoreId.value(), Stopwatch.createStarted());
        return Optional.ofNullable(jobs.get(restoreId));
    }

    /** Returns the restores for which a manager has asked within {@link #POLL_TIMEOUT}, and the size of the kept files. */
    public UnfinishedRestores describeUnfinishedRestores() {
        return UnfinishedRestores.newBuilder()
                .addAllPolledRestoreIds(Maps.filterValues(
                                idleTimes, idleTime -> idleTime.elapsed().compareTo(POLL_TIMEOUT) < 0)
                        .keySet())
                .setKeptStagedBytes(keptBytes)
                .build();
    }

    /** Keeps the staged files under {@code stagingKey}, unless that is empty. */
    synchronized void endRestore(RestoreId restoreId, String stagingKey) throws IOException {
        stopRestore(restoreId);
        StagingDirectories directories = StagingDirectories.forTarget(plugin.describeNode());
        try {
            KeptFiles kept = new KeptFiles(directories);
            kept.keepFiles(restoreId, stagingKey);
            keptBytes = kept.sumBytes();
        } finally {
            directories.endRestore(restoreId);
        }
        idleTimes.remove(restoreId.value());
    }

    /** Stops all restores and keeps their staging areas, so that they resume after a restart. */
    @Override
    public synchronized void close() throws IOException {

        for (RestoreId restoreId : listRunningRestores()) {
            stopRestore(restoreId);
        }
        manifestReaders.shutdownNow();
        resources.getWorker().close();
    }

    private NodePlan resolvePlan(StagingPlan request) throws IOException {
        return resolvePlan(request, resources.getStore());
    }

    private NodePlan resolvePlan(StagingPlan request, ObjectStore store) throws IOException {
        // The worker starts while the manifests are read.
        resources.getWorker().launchProcess();
        return NodePlan.resolvePlan(request, store, plugin, manifestReaders);
    }

    private Set<RestoreId> listRunningRestores() {
        return Sets.union(jobs.keySet(), readers.keySet()).immutableCopy();
    }

    private void stopRestore(RestoreId restoreId) throws IOException {
        stopJob(restoreId);
        servicesByRestore.remove(restoreId);
        SourceReader reader = readers.remove(restoreId);
        if (reader != null) {
            reader.close();
        }
    }

    private void stopJob(RestoreId restoreId) throws IOException {
        RestoreJob job = jobs.remove(restoreId);
        if (job != null) {
            job.close();
        }
    }

    /** Deletes the files of ended and abandoned restores, and returns the delay after which to call this again. */
    public synchronized Duration cleanAbandonedRestores() {
        try {
            for (RestoreId restoreId : listRunningRestores()) {
                if (isAbandoned(restoreId.value())) {
                    LOG.warn("No manager has asked for {} for {}; stopping its work", restoreId, ABANDONMENT_TIMEOUT);
                    stopRestore(restoreId);
                }
            }
            Set<String> running =
                    listRunningRestores().stream().map(RestoreId::value).collect(Collectors.toSet());
            StagingDirectories directories = StagingDirectories.forTarget(plugin.describeNode());
            directories.deleteUnusedFragments(running);
            KeptFiles kept = new KeptFiles(directories);
            kept.deleteExpiredFiles(Instant.now());
            keptBytes = kept.sumBytes();
            directories.deleteAbandonedFiles(
                    id -> !running.contains(id) && mayDeleteFiles(directories, id), Instant.now());
        } catch (PluginException e) {
            LOG.debug("Cannot find the staging directories", e);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot delete the staged files of restores: " + e, e);
        }
        return CLEANING_INTERVAL;
    }

    /** The store or the managers may be down for hours, so a restore's files stay as long as those of a failed one. */
    private boolean mayDeleteFiles(StagingDirectories directories, String name) {
        return isAbandoned(name)
                && (!RestoreId.isValid(name)
                        || getIdleTime(name).compareTo(KeptFiles.RETENTION) > 0
                        || KeptFiles.isSpaceShort(directories.getDirectories(new RestoreId(name))));
    }

    private boolean isAbandoned(String restoreId) {
        return getIdleTime(restoreId).compareTo(ABANDONMENT_TIMEOUT) > 0;
    }

    private Duration getIdleTime(String restoreId) {
        return idleTimes
                .computeIfAbsent(restoreId, unused -> Stopwatch.createStarted())
                .elapsed();
    }
}
