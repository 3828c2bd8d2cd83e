package io.schemafence.agent.restore.peer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Status;
import io.schemafence.agent.backup.CallErrors;
import io.schemafence.agent.restore.stream.DownloadPermits;
import io.schemafence.protocol.agent.FragmentListing;
import io.schemafence.protocol.agent.ListFragmentsRequest;
import io.schemafence.protocol.agent.PeerFragmentsGrpc;
import io.schemafence.protocol.agent.ReadFragmentsRequest;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a target's calls to the readers during one attempt at one batch. Thread-safe. */
public final class PeerReader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerReader.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final Shared shared;
    private final Context.CancellableContext context = Context.ROOT.withCancellation();

    /**
     * What all attempts of a job share.
     *
     * @param downloads limits the concurrent reads
     * @param receivedBytes counts what the readers have returned
     * @param listingNanos adds up the calls of {@link #awaitListings} that have succeeded
     */
    public record Shared(
            RestoreId restoreId,
            PeerChannels channels,
            ReaderHealth health,
            DownloadPermits permits,
            Executor downloads,
            LongAdder receivedBytes,
            LongAdder listingNanos) {}

    public PeerReader(Shared shared) {
        this.shared = shared;
    }

    /**
     * Returns each source's listing, and waits for as long as its reader builds the batch or is unreachable.
     *
     * @throws CancellationException once this is closed
     */
    public Map<HostId, FragmentListing> awaitListings(Map<HostId, Peer> readers, ListFragmentsRequest request)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        Map<HostId, FragmentListing> listings = new TreeMap<>();
        Set<Peer> failedReaders = new HashSet<>();
        while (listings.size() < readers.size()) {
            Map<HostId, Future<FragmentListing>> calls = new HashMap<>();
            for (HostId source : Sets.difference(readers.keySet(), listings.keySet())) {
                calls.put(
                        source,
                        startCall(
                                requireNonNull(readers.get(source)),
                                stub -> stub.listFragments(request.toBuilder()
                                        .setRestoreId(shared.restoreId().value())
                                        .setSourceHostId(source.toBytes())
                                        .build())));
            }
            boolean hasFailure = false;
            for (Map.Entry<HostId, Future<FragmentListing>> call : calls.entrySet()) {
                Peer reader = requireNonNull(readers.get(call.getKey()));
                try {
                    FragmentListing listing = call.getValue().get();
                    if (listing.getReady()) {
                        listings.put(call.getKey(), listing);
                    }
                    if (failedReaders.remove(reader)) {
                        shared.health().forgetFailures(reader.hostId()::equals);
                    }
                } catch (ExecutionException e) {
                    checkOpen();
                    hasFailure = true;
                    if (failedReaders.add(reader)) {
                        LOG.info(
                                "{} waits for the agent at {}: {}",
                                shared.restoreId(),
                                reader.endpoint(),
                                Splitter.on('\n')
                                        .splitToList(CallErrors.describeFailure(e))
                                        .get(0));
                    }
                }
            }
            if (hasFailure) {
                Thread.sleep(RETRY_DELAY.toMillis());
            }
        }
        shared.listingNanos().add(System.nanoTime() - startNanos);
        return listings;
    }

    /** Reads the ranges with as few calls to each reader as their size permits, and returns their bytes in the same order. */
    public List<ByteString> readRanges(List<FragmentRange> ranges) throws InterruptedException {
        ByteString[] contents = new ByteString[ranges.size()];
        List<List<Integer>> groups = new ArrayList<>();
        Map<Peer, List<Integer>> openGroups = new HashMap<>();
        Multiset<Peer> openBytes = HashMultiset.create();
        for (int index = 0; index < ranges.size(); index++) {
            FragmentRange range = ranges.get(index);
            if (!openGroups.containsKey(range.reader())
                    || openBytes.count(range.reader()) + range.length() > PeerListener.MAX_READ_BYTES) {
                groups.add(new ArrayList<>());
                openGroups.put(range.reader(), Iterables.getLast(groups));
                openBytes.setCount(range.reader(), 0);
            }
            requireNonNull(openGroups.get(range.reader())).add(index);
            openBytes.add(range.reader(), range.length());
        }
        List<CompletableFuture<ByteString>> reads = groups.stream()
                .map(group -> startRead(Lists.transform(group, ranges::get)))
                .toList();
        for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
            ByteString content = awaitRead(reads.get(groupIndex));
            int position = 0;
            for (int index : groups.get(groupIndex)) {
                contents[index] =
                        content.substring(position, position + ranges.get(index).length());
                position += ranges.get(index).length();
            }
        }
        return Arrays.asList(contents);
    }

    /** Cancels the running calls, and makes later ones fail. */
    @Override
    public void close() {
        context.close();
    }

    /** Throws {@link CancellationException} if this is closed. */
    public void checkOpen() {
        if (context.isCancelled()) {
            throw new CancellationException("The attempt at the batch was cancelled");
        }
    }

    /** Starts one call for ranges of one reader. */
    CompletableFuture<ByteString> startRead(List<FragmentRange> ranges) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return readFromReader(ranges);
                    } catch (InterruptedException e) {
                        Thread.currentThread().interrupt();
                        throw new CancellationException("The read from a peer was interrupted");
                    }
                },
                shared.downloads());
    }

    static ByteString awaitRead(CompletableFuture<ByteString> read) throws InterruptedException {
        try {
            return read.get();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw new IllegalStateException(e);
        }
    }

    private ByteString readFromReader(List<FragmentRange> ranges) throws InterruptedException {
        checkOpen();
        Peer reader = ranges.get(0).reader();
        ReadFragmentsRequest.Builder request = ReadFragmentsRequest.newBuilder()
                .setRestoreId(shared.restoreId().value());
        int byteCount = 0;
        for (FragmentRange range : ranges) {
            request.addFileIds(range.fileId()).addOffsets(range.offset()).addLengths(range.length());
            byteCount += range.length();
        }
        if (!reader.isLocal()) {
            shared.permits().awaitPermit(byteCount);
        }
        ByteString content;
        try {
            content = startCall(reader, stub -> stub.readFragments(request.build()))
                    .get()
                    .getContent();
        } catch (ExecutionException e) {
            checkOpen();
            boolean isLost = Status.fromThrowable(e).getCode() == Status.Code.DATA_LOSS;
            throw new PeerException(
                    reader,
                    isLost ? request.getFileIdsList().stream().distinct().toList() : List.of(),
                    CallErrors.describeFailure(e));
        }
        if (content.size() != byteCount) {
            throw new PeerException(
                    reader,
                    request.getFileIdsList(),
                    "it has returned " + content.size() + " bytes, expected " + byteCount);
        }
        shared.receivedBytes().add(byteCount);
        return content;
    }

    private <T> Future<T> startCall(
            Peer reader, Function<PeerFragmentsGrpc.PeerFragmentsFutureStub, ListenableFuture<T>> method) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        Context previous = context.attach();
        try {
            return Futures.catching(
                    shared.channels().startCall(reader.endpoint(), ReaderHealth.FAILURE_TIMEOUT, method),
                    RuntimeException.class,
                    failure -> {
                        if (!context.isCancelled()) {
                            shared.health().recordFailure(reader.hostId(), stopwatch.elapsed());
                        }
                        throw failure;
                    },
                    MoreExecutors.directExecutor());
        } finally {
            context.detach(previous);
        }
    }
}
