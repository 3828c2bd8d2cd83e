# A full store keeps its recovery window (open)

**Found by** an independent tester of an earlier release.

**Trigger.** The store fills.

**Effect.** `expire` and `cleanup` free nothing of the recovery window.

**Cause,** from reading the code. `PointService` expires points only after a new one, which fails in a full store.

**Not fixed,** and no fix was tried. Workaround: add space.

**Test of the open bug.** [full_store_keeps_window.py](../cli/src/test/known-issues/full_store_keeps_window.py),
which `KnownIssuesIT` expects to fail.
