package io.schemafence.repository.catalog;

import java.util.List;

/** The oldest formats whose programs may read a record, and may write after it. docs/format.md has the rules. */
record RecordVersions(int minReader, int minWriter) {
    private static final RecordVersions DEFAULT =
            new RecordVersions(CatalogCodec.MIN_WRITTEN_VERSION, CatalogCodec.MIN_WRITTEN_VERSION);

    /** Earlier formats do not know all backups and recovery points that the record holds. */
    private static final RecordVersions RECOVERY_HOLD = new RecordVersions(2, 4);

    /** Format 2 cannot read a backup with log. */
    static final RecordVersions CONTINUOUS = new RecordVersions(3, 3);

    static RecordVersions ofEvent(CatalogEvent event) {
        if (event instanceof SessionEvents.SessionOpened
                || event instanceof PointEvents.SeriesOpened
                || (event instanceof RetentionEvents.ManagerPolicyPublished published
                        && published.policy().log() != null)) {
            return CONTINUOUS;
        }
        boolean holdsBackup = (event instanceof OwnershipEvents.RepositoryAdopted adoption
                        && (!adoption.unrestoredBackupIds().isEmpty() || adoption.pointId() != null))
                || (event instanceof BackupEvents.BackupCommitted commit
                        && !commit.result().losses().keyspacesByLossId().values().stream()
                                .allMatch(List::isEmpty));
        return holdsBackup ? RECOVERY_HOLD : DEFAULT;
    }

    /** Returns the oldest format whose programs may read a checkpoint of {@code state}. */
    static int getMinReaderVersion(CatalogState state) {
        boolean isContinuous = !state.sessions().isEmpty()
                || state.managerPolicies().values().stream().anyMatch(policy -> policy.log() != null);
        return (isContinuous ? CONTINUOUS : DEFAULT).minReader();
    }
}
