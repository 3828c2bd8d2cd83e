# `release latest` reported the release of a backup that was not held

**Found by** an independent tester of retention. After `hold latest` and another backup, `release latest` printed "is released",
and the first backup stayed held.

**Cause.** `latest` meant the newer backup by then, and a release requires no hold.

**Fix.** While `latest` is not held and something else is, the command is refused with `ambiguous_latest`, and lists the holds.
The retry of a request that was applied still succeeds, as does a release by ID.

**Test.** `SourceResolverTest.releaseOfLatestIsRefusedWhileOnlyAnOlderBackupIsHeld`.
