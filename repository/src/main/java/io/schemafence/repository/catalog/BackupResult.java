package io.schemafence.repository.catalog;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The summary of a committed backup, which lets {@code list} work without reading a manifest.
 *
 * @param status restorable, incomplete or data-only
 * @param schemaEpoch null exactly when the backup is data-only
 * @param unrestorableTables empty if the backup is restorable, or if its reason applies to all tables as in format 1
 * @param rolesIncomplete whether roles or grants may be missing, which does not decide the status
 */
public record BackupResult(
        BlobReference rootManifest,
        BackupStatus status,
        @Nullable Epoch schemaEpoch,
        Coverage coverage,
        List<MissingHost> missingNodes,
        long totalBytes,
        long uploadedBytes,
        long repackedBytes,
        UnrestorableTables unrestorableTables,
        boolean rolesIncomplete,
        DataLosses losses) {
    public BackupResult {
        missingNodes = List.copyOf(missingNodes);
        boolean isConsistent = switch (status) {
            case RESTORABLE -> schemaEpoch != null && coverage != Coverage.INSUFFICIENT && unrestorableTables.isEmpty();
            case INCOMPLETE -> schemaEpoch != null;
            case DATA_ONLY -> schemaEpoch == null;
            case RUNNING, FAILED, DAMAGED -> false;
        };
        if (!isConsistent) {
            throw new IllegalArgumentException(
                    "A backup cannot be committed with status " + status + ", schemaEpoch " + schemaEpoch
                            + ", coverage " + coverage + " and unrestorableTables " + unrestorableTables.getGlobs());
        }
    }

    /** Creates a result whose status applies to all of its tables. */
    public BackupResult(
            BlobReference rootManifest,
            BackupStatus status,
            @Nullable Epoch schemaEpoch,
            Coverage coverage,
            List<MissingHost> missingNodes,
            long totalBytes,
            long uploadedBytes,
            long repackedBytes) {
        this(
                rootManifest,
                status,
                schemaEpoch,
                coverage,
                missingNodes,
                totalBytes,
                uploadedBytes,
                repackedBytes,
                UnrestorableTables.NONE,
                false,
                DataLosses.NONE);
    }

    /** A member of the cluster whose data the backup lacks. */
    public record MissingHost(HostId hostId, String address) {}

    /** Returns the host IDs of {@link #missingNodes}. */
    public List<HostId> getMissingHostIds() {
        return missingNodes.stream().map(MissingHost::hostId).toList();
    }
}
