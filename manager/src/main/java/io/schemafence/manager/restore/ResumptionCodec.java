package io.schemafence.manager.restore;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.pack.Blobs;

/** Converts the messages of {@link RestoreEntry.Resumption}. */
final class ResumptionCodec {
    private ResumptionCodec() {}

    static ByteString encodeMessage(MessageLite message) {
        return ByteString.copyFrom(Blobs.compress(message.toByteArray()));
    }

    static Grants decodeGrants(RestoreEntry restore) {
        ByteString grants = restore.requireResumption().grants();
        return grants.isEmpty()
                ? Grants.getDefaultInstance()
                : Blobs.parseMessage("the grants of " + restore.id(), grants.toByteArray(), Grants.parser());
    }
}
