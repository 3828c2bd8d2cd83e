package io.schemafence.manager.backup;

import io.schemafence.manager.coverage.LossRecorder;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.repository.catalog.CatalogState;

/**
 * An outcome whose root manifest is stored, and whose objects were found after that.
 *
 * @param catalogState read or confirmed after the root manifest was stored
 * @param confirmed whether {@code catalogState} is a result of {@link Catalog#confirmPredecessor}
 */
record AuditedBackup(
        BackupOutcome outcome,
        BlobReference rootManifest,
        CatalogState catalogState,
        boolean confirmed,
        LossRecorder.Report lossReport) {}
