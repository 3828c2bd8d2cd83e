# A store outage kept the write block of `--replace`

**Found by** an independent tester. The store stopped during the safety backup. Writes still failed after 330 s, and `cancel` hung.

**Cause.** Only the release of a restore removed the block, and it follows a catalog record of the restore's end.

**Fix.** `WriteBlockWatchdog` runs on its own thread and uses only the cached catalog. It removes the block once the store has accepted no heartbeat of the
restore's manager for 60 polls of a second, or 5 polls after a `cancel` that is still unrecorded. That equals an operator's `DROP TRIGGER`: the target rejects the drop of
a table that was altered after the block, so the restore repeats its safety backup or fails. A timeout in `SafetyBackup` would not do, since its thread waits inside the store's client.

**Cost.** An outage of over a minute repeats the safety backup, or fails the restore.

**Open.** `cancel` itself still waits for the store, and a restore whose cancellation was never recorded goes on afterwards. A manager that restarts during the outage
knows no restore, so the block then needs `DROP TRIGGER`.

**Test.** `WriteBlockOutageIT` covers the timeout, but not `cancel`.
