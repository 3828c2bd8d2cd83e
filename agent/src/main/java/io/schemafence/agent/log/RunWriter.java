package io.schemafence.agent.log;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.schemafence.agent.rate.RunPacer;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.log.RetainedRun;
import io.schemafence.repository.manifest.SegmentWriter;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/** Writes the objects of runs, and counts their bytes. Thread-safe. */
final class RunWriter {
    /** No upload resumes from a pack of the log. */
    private static final ByteBuffer EMPTY_TRAILER = PackIndexes.createTrailer(Blobs.compress(new byte[0]));

    private static final int MAX_RECENT_SEGMENT_BYTES = 8 << 20;

    private final ObjectStore store;
    private final AtomicLong uploadedBytes = new AtomicLong();

    /** The segments of the newest runs by the keys of their packs, which saves a merge two requests for each run. */
    private final Cache<String, RecentSegment> recentSegments = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_RECENT_SEGMENT_BYTES)
            .weigher((String key, RecentSegment segment) -> segment.bytes().size())
            .build();

    private record RecentSegment(int offset, ByteString bytes) {}

    private record Pack(BlobReference index, ObjectContent content, ByteString segment) {}

    RunWriter(ObjectStore store) {
        this.store = store;
    }

    /** Writes one pack that holds the run's extents and then its segment. An empty run needs no request. */
    RetainedRun writeRun(EncodedRun run, LogSessions.Write write, RunPacer pacer) throws InterruptedException {
        if (run.entries().isEmpty() && run.marks().isEmpty()) {
            return RetainedRun.newBuilder().setRun(run.range()).build();
        }
        int extentBytes = run.extents().getLength();
        List<ByteBuffer> extents = run.extents().listPages();
        pacer.acquireBytes(extentBytes);
        Map<String, Pack> packs = new ConcurrentHashMap<>();
        String key = ObjectWrites.writeEncodedObject(
                openSessionStore(write, pacer::paceContent),
                write.createPackKey(),
                write::createPackKey,
                attemptKey -> packs.computeIfAbsent(
                                attemptKey, unused -> encodePack(run, extents, extentBytes, attemptKey))
                        .content());
        Pack pack = requireNonNull(packs.get(key));
        recentSegments.put(key, new RecentSegment(extentBytes, pack.segment()));
        pacer.chargeBytes(pack.content().getLength() - extentBytes);
        return RunSummary.summarizeRun(
                run.range(),
                pack.index(),
                run.entries(),
                Map.of(key, pack.content().getLength()));
    }

    /** Returns a store that applies {@code pacing} to each write, and refuses it once the session of {@code write} has ended. */
    ObjectStore openSessionStore(LogSessions.Write write, UnaryOperator<ObjectContent> pacing) {
        return new ForwardingObjectStore(store) {
            @Override
            public void put(String key, ObjectContent content) {
                write.checkOpen();
                super.put(key, pacing.apply(content));
                uploadedBytes.addAndGet(content.getLength());
            }
        };
    }

    /** Returns the bytes of {@code blob}, which is an index or a block of a run, if that is still in memory. */
    Optional<byte[]> findRecentBlob(BlobReference blob) {
        return Optional.ofNullable(recentSegments.getIfPresent(blob.getKey())).map(segment -> {
            int start = Math.toIntExact(blob.getOffset() - segment.offset());
            return segment.bytes()
                    .substring(start, start + Math.toIntExact(blob.getLength()))
                    .toByteArray();
        });
    }

    long getUploadedBytes() {
        return uploadedBytes.get();
    }

    /** An abandoned request can call this after {@code run} is closed, so its extents are passed separately. */
    private static Pack encodePack(EncodedRun run, List<ByteBuffer> extents, int extentBytes, String key) {
        SegmentWriter writer = new SegmentWriter(extentBytes);
        for (DataEntry entry : run.entries()) {
            StoredFile.Builder file = entry.getFiles(0).toBuilder().clearExtents();
            entry.getFiles(0).getExtentsList().forEach(extent -> file.addExtents(Extents.withKey(extent, key)));
            writer.addEntry(entry.toBuilder().setFiles(0, file).build());
        }
        writer.addMarks(run.marks());
        SegmentWriter.EncodedSegment segment = writer.encode(key);
        List<ByteBuffer> buffers = new ArrayList<>(extents);
        buffers.addAll(segment.bytes().asReadOnlyByteBufferList());
        buffers.add(EMPTY_TRAILER);
        return new Pack(segment.index(), ObjectContent.of(buffers), segment.bytes());
    }
}
