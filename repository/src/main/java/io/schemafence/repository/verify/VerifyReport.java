package io.schemafence.repository.verify;

import io.schemafence.protocol.id.BackupId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of verifying one backup.
 *
 * @param intact whether {@code problems} is empty
 * @param readBytes the stored bytes of file data whose SHA-256 was checked
 * @param catalogError why the result could not be recorded in the catalog, such as read-only access; otherwise null
 */
public record VerifyReport(
        BackupId id,
        boolean intact,
        int nodeCount,
        long fileCount,
        long objectCount,
        long readBytes,
        List<DamagedObject> problems,
        @Nullable String catalogError) {
    /** Returns this report with the reason why the catalog was not updated. */
    public VerifyReport withCatalogError(String error) {
        return new VerifyReport(id, intact, nodeCount, fileCount, objectCount, readBytes, problems, error);
    }
}
