# A second manager does not know a read-only restore

**Found by** an independent tester of clients and connectors.

**Trigger.** `restore --read-only` with two managers.

**Effect.** The other one says that it does not exist, and advises to drop its tables.

**Cause.** `MemoryRestoreLog` is per process. `ManagerClient.pollOperation` takes a peer's 404 as final,
and `RestoreHealth` takes an unknown ID as ended.

**Fix.** A manager that does not know a restore asks those in `client.managers`, with the caller's token, as it does for a
backup's progress. It forwards `GET` and `cancel`, and `status` skips the tables of a restore that another manager is running.
A manager that refuses the connection has stopped, and so has its restore. One that times out may be paused, so the answer is
503 `peer_unavailable`, which the CLI retries, and `status` has `restore_check_failed` in place of the advice to drop tables.

**Cost.** An unknown ID takes one request to each manager, and 5 s for each silent one. `GET /restores` still lists only the
answering manager's read-only restores.

**Test.** `PeerRestoreIT.peerShowsAndCancelsARunningReadOnlyRestore`.
