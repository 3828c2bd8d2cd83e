# A repeated start of a restore reports a failure (open)

**Found by** an independent tester of clients and connectors.

**Trigger.** A restore's start is repeated on another manager, during planning or with `read_only`.

**Effect.** It answers `failed`, although the restore runs or completed.

**Cause,** from reading the code. `RestoreService.startRestore` looks for the ID only before planning, and a read-only restore has
no catalog record. The test covers the second case.

**Not fixed,** and no fix was tried. Workaround: ask the first manager.

**Test.** [repeated_restore_start_reports_failure.py](../cli/src/test/known-issues/repeated_restore_start_reports_failure.py),
which `KnownIssuesIT` expects to fail.
