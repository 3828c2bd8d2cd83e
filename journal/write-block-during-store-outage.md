# A store outage kept the write block of `--replace`

**Found by** an independent tester. The store stopped during the safety backup. Writes still failed after 330 s, and `cancel` hung.

**Cause.** Only the release of a restore removed the block, and it follows a catalog record of the restore's end.

**Fix.** `WriteBlockWatchdog` runs on its own thread and uses only the cached catalog. It removes the block once the store has accepted no heartbeat of the
restore's manager for 60 polls of a second, or 5 polls after a `cancel` that is still unrecorded. That equals an operator's `DROP TRIGGER`: the target rejects the drop of
a table that was altered after the block, so the restore repeats its safety backup or fails. A timeout in `SafetyBackup` would not do, since its thread waits inside the store's client.

**Cost.** An outage of over a minute repeats the safety backup, or fails the restore.

A manager that restarts during the outage knows no restore. So one that has not read the catalog for 60 polls asks the nodes for their blocks, and removes
those of each restore for which no manager has polled any agent in 30 s. Without that condition, one manager that is cut off would fail the restores of the others.

`cancel` succeeds only once the store has recorded it, because a successor would otherwise resume a restore whose cancellation was confirmed.
It used to wait without a limit. After 15 s it now fails with `store_error`, for backups too, while the manager keeps trying to write the record.

**Test.** `WriteBlockOutageIT` covers the timeout, with and without a restart, and `RestoreCommandsIT.cancelAnswersDuringAStoreOutage` covers `cancel`.
