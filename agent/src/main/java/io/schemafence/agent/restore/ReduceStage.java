package io.schemafence.agent.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.agent.restore.peer.Peer;
import io.schemafence.agent.restore.peer.PeerException;
import io.schemafence.agent.restore.peer.PeerReader;
import io.schemafence.agent.restore.peer.ReaderHealth;
import io.schemafence.agent.restore.plan.TableBatch;
import io.schemafence.agent.restore.stream.DownloadPermits;
import io.schemafence.agent.restore.stream.FileStreamServer;
import io.schemafence.agent.restore.worker.SstableWorker;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stages a node's tables from the readers' fragments, batch by batch as the schedule makes them active. Thread-safe. */
final class ReduceStage implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ReduceStage.class);

    /** The second batch keeps the worker busy while the first one finishes its last tasks. */
    static final int BATCH_THREAD_COUNT = 2;

    private static final int DOWNLOAD_THREAD_COUNT = 16;
    private static final int MAX_CORRUPTION_COUNT = 20;
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final RestoreServices services;
    private final TableStager stager;
    private final ReaderHealth health = new ReaderHealth(Ticker.systemTicker());
    private final LongAdder peerBytes = new LongAdder();
    private final ExecutorService merges =
            StagingPipeline.createThreadPool("restore-merge", SstableWorker.MAX_REDUCE_COUNT);
    private final ExecutorService downloads = StagingPipeline.createThreadPool("restore-peer", DOWNLOAD_THREAD_COUNT);
    private final PeerReader.Shared peers;
    private final FileStreamServer streams;
    private final BuildSstableRequest options;
    private final Map<Integer, PendingBatch> pendingBatches = new HashMap<>();
    private final Map<Integer, Attempt> attempts = new HashMap<>();
    private final Multiset<HostId> corruptions = HashMultiset.create();
    private ReaderSchedule schedule = ReaderSchedule.NONE;

    private record Attempt(PendingBatch batch, Map<HostId, Peer> readers, PeerReader peers) {}

    /** Completes the batches that need no reader, because the staging area has them or they have no tokens of this node. */
    ReduceStage(
            RestoreId restoreId,
            RestoreServices services,
            BuildSstableRequest options,
            TableStager stager,
            List<TableBatch> batches)
            throws IOException {
        this.services = services;
        this.options = options;
        this.stager = stager;
        peers = new PeerReader.Shared(
                restoreId,
                services.channels(),
                health,
                new DownloadPermits(services.resources().getThrottles()),
                downloads,
                peerBytes,
                new LongAdder());
        for (PendingBatch batch : PendingBatch.resumeBatches(batches, stager)) {
            pendingBatches.put(batch.getBatch().index(), batch);
        }
        streams = new FileStreamServer(services.resources().getWorker().getSocketDirectory());
    }

    /** Cancels the calls to readers, and starts no further attempt. */
    void cancelAttempts() {
        applySchedule(ReaderSchedule.NONE);
    }

    /** Cancels each attempt whose batch is retired or has another reader. */
    synchronized void applySchedule(ReaderSchedule newSchedule) {
        schedule = newSchedule;
        attempts.values().stream()
                .filter(attempt -> !findReaders(attempt.batch()).equals(Optional.of(attempt.readers())))
                .forEach(attempt -> attempt.peers().close());
        Set<HostId> readers = schedule.readers().values().stream()
                .flatMap(List::stream)
                .map(Peer::hostId)
                .collect(Collectors.toSet());
        health.forgetFailures(reader -> !readers.contains(reader));
        notifyAll();
    }

    synchronized void addProgress(NodeRestoreProgress.Builder progress) {
        progress.setScheduleVersion(schedule.version())
                .setPeerBytes(peerBytes.sum())
                .setListingWaitMillis(
                        TimeUnit.NANOSECONDS.toMillis(peers.listingNanos().sum()) / BATCH_THREAD_COUNT);
        health.listFailedReaders().forEach(reader -> progress.addFailedReaders(reader.toBytes()));
    }

    /** Interrupts the running tasks and waits for them. The caller has ended the calls of {@link #stageBatches}. */
    @Override
    public void close() throws IOException {
        merges.shutdownNow();
        downloads.shutdownNow();
        streams.close();
        var unused = Uninterruptibles.awaitTerminationUninterruptibly(merges, Duration.ofMinutes(1));
    }

    /** Returns when all batches are staged. {@link #BATCH_THREAD_COUNT} threads call this. */
    void stageBatches() throws IOException, InterruptedException {
        for (Optional<Attempt> next = awaitNextAttempt(); next.isPresent(); next = awaitNextAttempt()) {
            Attempt attempt = next.get();
            try (PeerReader reader = attempt.peers();
                    Closeable pacing = services.governor().addDownload()) {
                new BatchReducer(
                                services,
                                new ReduceRunner(services, options, streams, reader, attempt.readers()),
                                stager,
                                merges)
                        .reduceBatch(attempt.batch());
                completeBatch(attempt);
            } catch (PeerException e) {
                recordFailure(attempt.batch(), e);
                Thread.sleep(RETRY_DELAY.toMillis());
            } catch (CancellationException e) {
                LOG.debug("{}: the schedule has changed during a batch", peers.restoreId(), e);
            } finally {
                endAttempt(attempt);
            }
        }
    }

    /** Returns nothing once all batches are staged. */
    private synchronized Optional<Attempt> awaitNextAttempt() throws InterruptedException {
        while (!pendingBatches.isEmpty()) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            for (int batchIndex : schedule.neededRanges().keySet()) {
                PendingBatch batch = pendingBatches.get(batchIndex);
                Optional<Map<HostId, Peer>> readers =
                        batch == null || attempts.containsKey(batchIndex) ? Optional.empty() : findReaders(batch);
                if (readers.isPresent()) {
                    Attempt attempt = new Attempt(requireNonNull(batch), readers.get(), new PeerReader(peers));
                    attempts.put(batchIndex, attempt);
                    return Optional.of(attempt);
                }
            }
            wait();
        }
        return Optional.empty();
    }

    /** Returns the reader of each saved node of the batch, if they all have one and build all tokens that this node needs. */
    private Optional<Map<HostId, Peer>> findReaders(PendingBatch batch) {
        int batchIndex = batch.getBatch().index();
        if (!schedule.neededRanges()
                .getOrDefault(batchIndex, ImmutableRangeSet.of())
                .enclosesAll(batch.getRanges())) {
            return Optional.empty();
        }
        Map<HostId, Peer> readers = new HashMap<>();
        batch.getSources()
                .forEach(
                        source -> schedule.findReader(source, batchIndex).ifPresent(peer -> readers.put(source, peer)));
        return Optional.of(readers)
                .filter(found -> found.size() == batch.getSources().size());
    }

    private synchronized void completeBatch(Attempt attempt) {
        pendingBatches.remove(attempt.batch().getBatch().index());
        stager.completeBatch(attempt.batch().getBatch().index());
        LOG.info(
                "{}: staged batch {}; {} remain",
                peers.restoreId(),
                attempt.batch().getBatch().index(),
                pendingBatches.size());
        Set<HostId> served =
                attempt.readers().values().stream().map(Peer::hostId).collect(Collectors.toSet());
        health.forgetFailures(reader -> served.contains(reader) || pendingBatches.isEmpty());
    }

    private synchronized void recordFailure(PendingBatch batch, PeerException failure) {
        LOG.info(
                "{}: repeating batch {}. {}",
                peers.restoreId(),
                batch.getBatch().index(),
                failure.getMessage());
        if (failure.getCorruptFileIds().isEmpty()) {
            return;
        }
        batch.addCorruptFiles(failure.getCorruptFileIds());
        if (corruptions.add(failure.getReader().hostId(), 1) > 0) {
            health.recordFailure(failure.getReader().hostId(), ReaderHealth.FAILURE_TIMEOUT);
        }
        if (corruptions.size() > MAX_CORRUPTION_COUNT) {
            throw new AgentException(
                    AgentException.Kind.FAILED,
                    "Fragments were corrupt " + corruptions.size() + " times. " + failure.getMessage(),
                    failure);
        }
    }

    private synchronized void endAttempt(Attempt attempt) {
        attempts.remove(attempt.batch().getBatch().index());
        notifyAll();
    }
}
