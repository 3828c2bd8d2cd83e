package io.schemafence.manager.backup;

import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.store.ObjectNotFoundException;
import io.schemafence.repository.store.ObjectStore;

/** A node manifest that the manager has read back from the repository. */
record StoredNode(BlobReference reference, NodeManifest manifest) {
    /** Reading the manifest proves that the agent wrote it to the repository that this manager commits to. */
    static StoredNode read(ObjectStore store, BlobReference reference) {
        try {
            return new StoredNode(reference, NodeManifests.read(store, reference));
        } catch (ObjectNotFoundException e) {
            throw new AgentException(
                    AgentException.Kind.REFUSED,
                    "the agent's manifest " + reference.getKey()
                            + " is not in the manager's repository; both must be configured with the same repository");
        }
    }

    HostId getHostId() {
        return HostId.fromBytes(manifest.getHostId());
    }
}
