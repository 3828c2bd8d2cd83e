package io.schemafence.manager.backup;

/** Starts a backup in the background, unless one with the request's ID exists. */
@FunctionalInterface
public interface BackupStarter {
    void startBackup(BackupRequest request) throws InterruptedException;
}
