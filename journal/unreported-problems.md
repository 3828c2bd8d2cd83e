# Problems that `status` and `verify` do not name

**Found by** an independent tester of an earlier release.

**Trigger.** A replica has a corrupt SSTable; a log gap after a power loss; a failing staging cleanup; `verify` of an `incomplete`
backup.

**Effect.** `status` is clean; `verify` says only "intact".

**Cause.** `StatusProblems` has no rule for the first three. `VerifyCommand` prints the
backup's status only as JSON.

**Fix.** `status` reports `corrupt_source_file` from the newest backups' root manifests, and `log_gap` while a node has tables
without a base since a gap. The staging cleanup had a timer of its own, and only logged. It is now the agent's task
`restore-cleaning`, so it shows as `task_failing`. `verify` prints the backup's status and reason. Its exit code still says only
whether the objects are intact.

**Cost.** After a gap, `status` exits 1 until the node has new bases.

**Tests.** `TableStatusIT`, `StatusProblemsTest` and `AgentStatusIT.failingCleanupOfStagedFilesIsReported`.
