package io.schemafence.agent.upload;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;

/**
 * Issues the keys of one writer's packs and segments, in directories that one request lists. Random tokens ensure that no
 * key is used again, also by a later process. Thread-safe.
 */
public final class UploadKeys {
    /** A page of a listing has 1,000 keys. */
    private static final int MAX_DIRECTORY_OBJECT_COUNT = 990;

    private static final int DIRECTORY_TOKEN_LENGTH = 8;

    private final String writerPrefix;
    private final Multiset<String> issuedKinds = HashMultiset.create();
    private String token = ObjectKeys.createToken();
    private int objectCount;

    public UploadKeys(String writerPrefix) {
        this.writerPrefix = writerPrefix;
    }

    public synchronized String createKey(String kind) {
        int addedCount = MetadataCopies.isCopiedKind(kind + "-") ? 2 : 1;
        if (objectCount + addedCount > MAX_DIRECTORY_OBJECT_COUNT) {
            token = ObjectKeys.createToken();
            issuedKinds.clear();
            objectCount = 0;
        }
        objectCount += addedCount;
        return writerPrefix + "data-" + token.substring(0, DIRECTORY_TOKEN_LENGTH) + "/" + kind + "-" + token + "-"
                + issuedKinds.add(kind, 1);
    }
}
