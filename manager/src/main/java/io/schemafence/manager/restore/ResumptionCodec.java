package io.schemafence.manager.restore;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.pack.Blobs;
import java.util.Optional;

/** Converts the messages of {@link RestoreEntry.Resumption}. */
final class ResumptionCodec {
    private ResumptionCodec() {}

    static ByteString encodeMessage(MessageLite message) {
        return ByteString.copyFrom(Blobs.compress(message.toByteArray()));
    }

    static RestorePlan decodePlan(RestoreEntry restore) {
        return Blobs.parseMessage(
                "the plan of " + restore.id(), getResumption(restore).plan().toByteArray(), RestorePlan.parser());
    }

    static Grants decodeGrants(RestoreEntry restore) {
        ByteString grants = getResumption(restore).grants();
        return grants.isEmpty()
                ? Grants.getDefaultInstance()
                : Blobs.parseMessage("the grants of " + restore.id(), grants.toByteArray(), Grants.parser());
    }

    private static RestoreEntry.Resumption getResumption(RestoreEntry restore) {
        return Optional.ofNullable(restore.resumption())
                .orElseThrow(() -> new CatalogRefusalException(
                        Refusal.NOT_RUNNING, "Another manager has released " + restore.id()));
    }
}
