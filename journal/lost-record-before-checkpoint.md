# The loss of a record before the newest checkpoint is not reported

**Found by** an independent tester of storage faults, who deleted both copies of one. `repository repair` and `status` reported nothing,
and `audit` skipped the position. No backup is affected, because the checkpoint holds the state.

**Cause.** `CatalogLoader` replays only the records after the checkpoint, and `CatalogRepair.findRecordRepairs` returns no repair both for
an intact record and for a lost one.

**Still open.** No fix was tried. The catalog cannot yet record that such a loss was accepted, so every later repair would report it again.

**Test.** `RepositoryRepairTest.lostRecordBeforeTheNewestCheckpointIsReported`, expected to fail.
