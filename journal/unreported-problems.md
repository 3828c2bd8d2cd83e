# Problems that `status` and `verify` do not name (open)

**Found by** an independent tester of an earlier release.

**Trigger.** A replica has a corrupt SSTable; a log gap after a power loss; a failing staging cleanup; `verify` of an `incomplete`
backup.

**Effect.** `status` is clean; `verify` says only "intact".

**Cause,** from reading the code. `StatusProblems` has no rule for the first three, which have no test. `VerifyCommand` prints the
backup's status only as JSON.

**Not fixed,** and no fix was tried. Workaround: read `show latest` and the logs.

**Test of the open bug.** [verify_hides_incomplete_status.py](../cli/src/test/known-issues/verify_hides_incomplete_status.py),
which `KnownIssuesIT` expects to fail.
