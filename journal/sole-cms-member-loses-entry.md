# A backup was `data_only` after the only CMS member crashed

**Found by** an independent tester of the fixes of 0.3.0, once, after a crash with an unsynced commit log. The reason was "The newest entry of the metadata log is missing".

**Cause.** Cassandra flushes each entry of a node's local log, but not the CMS's distributed log. A crash before that table's first sync empties it.
The barrier then read epoch 0, and found no such entry. Deleting that table's files and the commit log of a stopped member gave the same result and reason. The crash itself was not repeated.

**Fix.** If the distributed log is empty, a sole member answers with the epoch that it has applied. `AbstractLocalProcessor` applies an entry, and `SystemKeyspaceStorage`
flushes it, before the acknowledgement. Other nodes still fail the barrier, and the manager asks them in turn.

**Cost.** None.

**Test.** `SoleCmsCrashIT.backupIsRestorableAfterTheOnlyMemberLostTheDistributedLog`.
