package io.schemafence.agent.restore.stream;

import com.google.common.base.Throwables;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.EncryptionKeyException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.StoreException;
import java.util.Optional;

/** Tells an object that is missing or corrupt from a store that is unavailable. */
public final class DamagedObjects {
    private DamagedObjects() {}

    /** Returns the key of the missing or corrupt object that has caused {@code failure}, if one has. */
    public static Optional<String> findKey(Throwable failure) {
        for (Throwable cause : Throwables.getCausalChain(failure)) {
            if (cause instanceof ObjectNotFoundException missing) {
                return Optional.of(missing.getKey());
            }
            if (cause instanceof CorruptObjectException corrupt) {
                return Optional.of(corrupt.getKey());
            }
        }
        return Optional.empty();
    }

    /** Also true for a segment that names an unknown key: it may be overwritten, but that is no proof of damage. */
    public static boolean isUnreadable(Throwable failure) {
        return findKey(failure).isPresent() || Throwables.getRootCause(failure) instanceof EncryptionKeyException;
    }

    /** Runs {@code read}, and returns its failure if an unreadable object is the cause. Any other failure is thrown. */
    public static Optional<StoreException> catchDamage(Runnable read) {
        try {
            read.run();
            return Optional.empty();
        } catch (ObjectNotFoundException | CorruptObjectException | EncryptionKeyException e) {
            return Optional.of(e);
        }
    }
}
