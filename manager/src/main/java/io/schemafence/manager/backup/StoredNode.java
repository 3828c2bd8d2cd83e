package io.schemafence.manager.backup;

import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.verify.DamageRecorder;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.util.List;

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

    /**
     * Throws a retryable {@link StoreException} if the manifest needs a lost object. The record of the loss marks what
     * else needs it, and makes the node renew the affected bases. A resumed backup uploads the files again.
     */
    void checkNeededObjects(BackupContext context) {
        ReferencedObjects unusable = new ReferencedObjects();
        unusable.addSeries(manifest.getUnusableObjects().getSeriesList());
        ReferencedObjects needed = new ReferencedObjects();
        unusable.streamNumberedKeys()
                .filter(ReferencedObjects.of(manifest)::contains)
                .forEach(needed::add);
        List<String> lostKeys = new DamageRecorder(context.dependencies.store(), context.dependencies.catalog())
                .recordLostObjects(
                        context.writerId.value(),
                        needed,
                        manifest.getUnusableObjects().getNeededLengthsMap());
        if (!lostKeys.isEmpty()) {
            throw new StoreException(
                    StoreErrorKind.TRANSIENT,
                    "The repository has lost " + lostKeys.size() + " objects that " + context.id
                            + " needs, the first being " + lostKeys.get(0));
        }
    }
}
