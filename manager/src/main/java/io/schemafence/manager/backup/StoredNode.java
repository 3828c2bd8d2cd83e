package io.schemafence.manager.backup;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.id.HostId;

/** A node manifest that the manager has read back from the repository. */
record StoredNode(BlobReference reference, NodeManifest manifest) {
    HostId getHostId() {
        return HostId.fromBytes(manifest.getHostId());
    }
}
