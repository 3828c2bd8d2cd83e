# Write timestamps passed for a restore

An independent tester of retention and adoption reproduced it. One client row with an old timestamp, or a cancelled restore, suppressed `recovery_pending`.
With the former, `restore latest` returned 1 of 1,000 rows.

**Cause.** A read-only restore has no catalog record, so `RecoveryCheck` took any row older than the backup for a restore.

**Fix.** Before a restore unmarks its tables, each reachable node stores their IDs, truncation times and the backup ID (`RestoredTables`).
A table counts if it has such a record and no mark. `FillRecords` did not fit: they exist only while a node is pending.

**Cost and limits.** One more call and one synced file per node and restore. A restore by 0.2.0 has no record, so a later adoption reports `recovery_pending`.
Timestamps remain an additional condition for a cluster with the former owner's fingerprint and table IDs. `clone_detected` used to erase the
fingerprints, so that any cluster with equal table IDs and old timestamps passed. The catalog now keeps them until the next adoption.

**Test.** `PointAdoptionIT`, `RecoveryRulesTest.ownersFingerprintsOutlastTheDetectionOfAClone`.
