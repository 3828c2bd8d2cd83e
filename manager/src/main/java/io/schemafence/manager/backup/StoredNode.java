package io.schemafence.manager.backup;

import io.schemafence.protocol.agent.FinishAttemptResponse;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.manifest.NodeManifests;

/** A node manifest that an agent has stored. The audit shows whether that was in this manager's repository. */
record StoredNode(BlobReference reference, NodeManifest manifest) {
    static StoredNode decodeResponse(FinishAttemptResponse response) {
        return new StoredNode(
                response.getManifest(),
                NodeManifests.decodeManifest(
                        response.getManifest(), response.getManifestContent().toByteArray()));
    }

    HostId getHostId() {
        return HostId.fromBytes(manifest.getHostId());
    }
}
