package io.schemafence.repository.catalog;

/** The oldest formats whose programs may read a record, and may write after it. docs/format.md has the rules. */
record RecordVersions(int minReader, int minWriter) {
    /** Earlier formats would misread the manifests of a backup or recovery point that this version has taken. */
    static final RecordVersions SAVED_DATA = new RecordVersions(5, 5);

    private static final RecordVersions DEFAULT =
            new RecordVersions(CatalogCodec.MIN_WRITTEN_VERSION, CatalogCodec.MIN_WRITTEN_VERSION);

    /** Format 2 cannot read a backup with log. */
    private static final RecordVersions CONTINUOUS = new RecordVersions(3, 3);

    /** Earlier formats do not know all backups and recovery points that the record holds. */
    private static final RecordVersions RECOVERY_HOLD = new RecordVersions(2, 4);

    static RecordVersions ofEvent(CatalogEvent event) {
        if (event instanceof BackupEvents.BackupCommitted
                || event instanceof PointEvents.SeriesOpened
                || event instanceof LossEvents.DataLost) {
            return SAVED_DATA;
        }
        if (event instanceof SessionEvents.SessionOpened
                || (event instanceof RetentionEvents.ManagerPolicyPublished published
                        && published.policy().log() != null)) {
            return CONTINUOUS;
        }
        boolean holdsBackup = event instanceof OwnershipEvents.RepositoryAdopted adoption
                && (!adoption.unrestoredBackupIds().isEmpty() || adoption.pointId() != null);
        return holdsBackup ? RECOVERY_HOLD : DEFAULT;
    }

    /** Returns the oldest format whose programs may read a checkpoint of {@code state}. */
    static int getMinReaderVersion(CatalogState state) {
        if (state.log().minWriterVersion() >= SAVED_DATA.minWriter()) {
            return SAVED_DATA.minReader();
        }
        boolean isContinuous = !state.sessions().isEmpty()
                || state.managerPolicies().values().stream().anyMatch(policy -> policy.log() != null);
        return (isContinuous ? CONTINUOUS : DEFAULT).minReader();
    }
}
