package io.schemafence.agent.backup;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.schemafence.agent.audit.ObjectAudit;
import io.schemafence.protocol.agent.AuditRequest;
import io.schemafence.protocol.agent.AuditResponse;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.UnusableObjects;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.verify.LostObjects;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Answers the {@code Audit} call. Thread-safe. */
final class ManifestAuditor {
    /** One for each attempt that can run at a time. */
    private static final int MAX_MANIFEST_COUNT = 6;

    private final ObjectStore store;
    private final ObjectAudit audit;
    private final Executor executor;

    /** By hash, because an embedded manifest gets its key later. */
    private final Cache<ByteString, NodeManifest> writtenManifests =
            CacheBuilder.newBuilder().maximumSize(MAX_MANIFEST_COUNT).build();

    private volatile boolean hasReadRoot;

    ManifestAuditor(ObjectStore store, ObjectAudit audit, Executor executor) {
        this.store = store;
        this.audit = audit;
        this.executor = executor;
    }

    /** Prepares the audit of {@code manifest}. It has just been stored, or else {@code reference} has no key. */
    void recordManifest(BlobReference reference, NodeManifest manifest) {
        writtenManifests.put(reference.getSha256(), manifest);
        if (!reference.getKey().isEmpty()) {
            audit.startEarlyCheck(reference.getKey(), manifest);
        }
    }

    /** Makes its requests concurrently, so it takes one round unless an object is lost. */
    AuditResponse auditManifest(AuditRequest request) {
        CompletableFuture<Boolean> hasRoot = CompletableFuture.supplyAsync(() -> hasRoot(request), executor);
        return AuditResponse.newBuilder()
                .setLostObjects(findLostObjects(request))
                .setLacksRoot(!hasRoot.join())
                .build();
    }

    /** A root with embedded manifests is large, so a process reads only its first one, which proves that it has the manager's key. */
    private boolean hasRoot(AuditRequest request) {
        if (hasReadRoot && NodeManifests.isEmbedded(request.getManifest())) {
            return LostObjects.exists(store, request.getRootKey());
        }
        boolean isReadable =
                LostObjects.findLostKeys(store, List.of(request.getRootKey())).isEmpty();
        hasReadRoot = isReadable;
        return isReadable;
    }

    private UnusableObjects findLostObjects(AuditRequest request) {
        BlobReference reference = request.getManifest();
        NodeManifest manifest = writtenManifests.getIfPresent(reference.getSha256());
        try {
            manifest = manifest == null ? NodeManifests.read(store, reference) : manifest;
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            return UnusableObjects.newBuilder()
                    .addManifestKeys(reference.getKey())
                    .build();
        }
        if (NodeManifests.isEmbedded(reference)) {
            audit.removeFindings(manifest);
            return audit.auditEmbeddedManifest(manifest);
        }
        // A manager records a manifest's findings before it writes the root. An earlier audit names no root.
        if (!request.getRootKey().equals(reference.getKey())) {
            audit.removeFindings(manifest);
        }
        return audit.auditManifest(reference.getKey(), manifest);
    }
}
