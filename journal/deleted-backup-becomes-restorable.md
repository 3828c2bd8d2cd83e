# A backup that was deleted in a full bucket was listed as restorable again

**Found by** an independent tester of stores and retention. `expire` could write no record, so it deleted the objects, and `list` showed `damaged`. After the quota was raised
and a backup started, `list` showed `restorable` for 30 s, and `hold` succeeded.

**Cause.** A regression of [the reserve's refill](failed-backups-exhaust-reserve.md). Readers look for missing root manifests only while the reserve is exhausted.
The repository monitor records the damage before it refills the reserve, but the start of a backup refilled it first.

**Fix.** A start leaves an exhausted reserve to the monitor while a listed backup lacks its root manifest.

**Test.** `UnrecordedDamageTest.backupThatWasDeletedInAFullStoreStaysDamagedWhenTheNextStarts`.

**Cost.** Up to two listings for each start after the reserve was used, until it is refilled.
