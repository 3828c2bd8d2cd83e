package io.schemafence.manager.backup;

import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.ReasonCode;

/** A backup has nothing to commit. */
public final class BackupFailedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final ReasonCode reasonCode;

    BackupFailedException(ReasonCode reasonCode, String message) {
        super(message);
        this.reasonCode = reasonCode;
    }

    Reason getReason() {
        return new Reason(reasonCode, String.valueOf(getMessage()));
    }
}
