# The loss of a record before the newest checkpoint was not reported

**Found by** an independent tester of storage faults, who deleted both copies of one. `repository repair` and `status` reported nothing,
and `audit` skipped the position. No backup is affected, because the checkpoint holds the state.

**Cause.** `CatalogLoader` replays only the records after the checkpoint, and `CatalogRepair.findRecordRepairs` returned no repair both for
an intact record and for a lost one.

**Fix.** `repository repair` lists the position in `lost_positions`, and `audit` shows it as `record_lost`. It is no fault and no problem in `status`: the state is whole,
and no command could clear it. A placeholder record was rejected, because the next record has the lost one's hash.

**Cost.** Every later repair lists the position again.

**Tests.** `RepositoryRepairTest.lostRecordBeforeTheNewestCheckpointIsReported` and `AuditLogTest`.
