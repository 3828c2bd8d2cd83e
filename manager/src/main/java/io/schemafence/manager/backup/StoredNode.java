package io.schemafence.manager.backup;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.agent.FinishAttemptResponse;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.manifest.NodeManifests;

/**
 * The manifest of a node whose other objects are stored. The audit shows whether that was in this manager's repository.
 *
 * @param reference has no key if the root manifest's object must embed {@code content}
 */
record StoredNode(BlobReference reference, NodeManifest manifest, ByteString content) {
    StoredNode(BlobReference reference, NodeManifest manifest) {
        this(reference, manifest, ByteString.EMPTY);
    }

    static StoredNode decodeResponse(FinishAttemptResponse response) {
        return new StoredNode(
                response.getManifest(),
                NodeManifests.decodeManifest(
                        response.getManifest(), response.getManifestContent().toByteArray()),
                response.getManifestContent());
    }

    boolean needsEmbedding() {
        return reference.getKey().isEmpty();
    }

    HostId getHostId() {
        return HostId.fromBytes(manifest.getHostId());
    }
}
