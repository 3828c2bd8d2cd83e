package io.schemafence.manager.restore;

import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.store.StoreException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one restore on this manager, and records how it ends. */
final class RestoreRun {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestoreRun.class);

    private final RestoreLog log;
    private final RestoreProcedure procedure;
    private final BooleanSupplier isBackupExpired;

    RestoreRun(RestoreLog log, TargetCluster cluster, BooleanSupplier isBackupExpired) {
        this.log = log;
        this.isBackupExpired = isBackupExpired;
        procedure = new RestoreProcedure(log, cluster);
    }

    /** Returns the reason for an unfinished restore, with what it leaves behind after {@code phase}. */
    static Reason describeFailure(String code, String cause, RestorePhase phase) {
        return new Reason(
                code,
                cause
                        + (phase == RestorePhase.PREPARING
                                ? ". Nothing was changed."
                                : ". Tables whose comment starts with '[incomplete:' may lack rows, and their compaction is off:"
                                        + " restore them again with --replace, or drop them."));
    }

    /** Leaves the restore running, for a manager to resume, if it is interrupted or the catalog is unavailable. */
    void runRestore() throws InterruptedException {
        try {
            LOGGER.info(
                    "Running {} from phase {}",
                    log.getEntry().id(),
                    log.getState().getPhase());
            procedure.runRemainingPhases();
            log.endRestore(procedure.getState().withPhase(RestorePhase.FINISHED), null);
            LOGGER.info("Completed {}", log.getEntry().id());
        } catch (RuntimeException e) {
            if (Thread.interrupted() || e instanceof StoreException || !log.isOwned()) {
                throw e;
            }
            recordFailure(e);
        } finally {
            if (!log.getEntry().isRunning()) {
                releaseResources();
            }
        }
    }

    RestoreView describeProgress(RestoreEntry entry) {
        return procedure.getState().describeEntry(entry);
    }

    private void recordFailure(RuntimeException failure) {
        LOGGER.error("{} failed", log.getEntry().id(), failure);
        RestorePhase phase = log.getState().getPhase();
        log.endRestore(
                procedure.getState(),
                isBackupExpired.getAsBoolean()
                        ? describeFailure(
                                "backup_expired",
                                "Backup " + log.getEntry().backupId()
                                        + " expired during the read-only restore, which does not pin it: "
                                        + failure.getMessage(),
                                phase)
                        : describeFailure("restore_failed", String.valueOf(failure.getMessage()), phase));
    }

    private void releaseResources() throws InterruptedException {
        try {
            procedure.releaseResources();
        } catch (InterruptedException e) {
            // The end of the restore releases its lease, which interrupts this thread once.
            procedure.releaseResources();
        }
    }
}
