# `latest-point` was empty after a data loss

**Found by** an independent tester of the fixes of 0.3.0. A sole replica restarted without its files. Until the next backup `status` was
clean, and `restore latest-point` completed with 0 of 1,000 rows.

**Cause.** Only a backup's commit evaluated losses. `restore latest` ignored even a recorded one.

**Fix.** `restore` and `download` refuse a `latest` or `latest-point` that follows an unreleased loss in the requested keyspaces, and
name the sources before and after it. `status` runs the backup's check on the nodes' current states, so it needs neither a backup nor a
point. A warning was rejected, because a script would still get an empty table and exit code 0.

**Cost.** A restore after a loss needs an ID. From a node's loss to the next backup, each `status` captures the schema.

**Tests.** `RecoveryRulesTest.latestIsRefusedFromALossUntilItsRelease`, `DataLossIT`.
