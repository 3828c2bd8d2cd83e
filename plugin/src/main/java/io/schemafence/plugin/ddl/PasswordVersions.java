package io.schemafence.plugin.ddl;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.schema.PasswordVersion;
import java.nio.ByteBuffer;

/** Identifies a role's password without revealing its hash. */
public final class PasswordVersions {
    private PasswordVersions() {}

    /** Takes the value and the write time of {@code system_auth.roles.salted_hash}. */
    public static PasswordVersion describePassword(ByteBuffer saltedHash, long timestampMicros) {
        return PasswordVersion.newBuilder()
                .setDigest(ByteString.copyFrom(
                        Hashing.sha256().hashBytes(saltedHash.duplicate()).asBytes()))
                .setTimestampMicros(timestampMicros)
                .build();
    }
}
