# A second manager does not know a read-only restore (open)

**Found by** an independent tester of clients and connectors.

**Trigger.** `restore --read-only` with two managers.

**Effect.** The other one says that it does not exist, and advises to drop its tables.

**Cause,** from reading the code. `MemoryRestoreLog` is per process. `ManagerClient.pollOperation` takes a peer's 404 as final,
and `RestoreHealth` takes an unknown ID as ended.

**Not fixed,** and no fix was tried. Workaround: ask the manager that runs it.

**Test.** [read_only_restore_unknown_to_peer.py](../cli/src/test/known-issues/read_only_restore_unknown_to_peer.py), which
`KnownIssuesIT` expects to fail.
