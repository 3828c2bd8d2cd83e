package io.schemafence.plugin.log;

import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.cassandra.db.commitlog.CommitLogSegment;
import org.apache.cassandra.security.CipherFactory;
import org.apache.cassandra.security.EncryptionContext;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.concurrent.OpOrder;

/** The fields of Cassandra's that the log reads by reflection. It writes none. */
final class PrivateFields {
    private static final Field APPEND_ORDER = FBUtilities.getProtectedField(CommitLogSegment.class, "appendOrder");
    private static final Field END_OF_BUFFER = FBUtilities.getProtectedField(CommitLogSegment.class, "endOfBuffer");
    private static final Field BUFFER = FBUtilities.getProtectedField(CommitLogSegment.class, "buffer");
    private static final Field CIPHER_FACTORY = FBUtilities.getProtectedField(EncryptionContext.class, "cipherFactory");

    private PrivateFields() {}

    static OpOrder getAppendOrder(CommitLogSegment segment) {
        return (OpOrder) readField(APPEND_ORDER, segment);
    }

    static int getEndOfBuffer(CommitLogSegment segment) {
        return (Integer) readField(END_OF_BUFFER, segment);
    }

    /** Returns empty if the segment is closed. The buffer is valid while the caller holds the segment's monitor. */
    static Optional<ByteBuffer> findBuffer(CommitLogSegment segment) {
        return Optional.ofNullable((ByteBuffer) readField(BUFFER, segment));
    }

    static CipherFactory getCipherFactory(EncryptionContext context) {
        return (CipherFactory) readField(CIPHER_FACTORY, context);
    }

    private static Object readField(Field field, Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot read " + field, e);
        }
    }
}
