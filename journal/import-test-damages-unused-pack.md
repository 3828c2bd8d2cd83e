# A test damaged a pack that its backup did not use

**Found by** CI, once. In `ImportIT`, a restore completed although a pack with one of its rows was corrupt, and another never met an injected I/O error.

**Cause.** The test damaged the first object of the repository that held the row's bytes. After 32 runs, the agent merges the log, and copies files
below 64 KiB into a new pack. From then on two packs held the row, and the order of the directory decided which was damaged. The backup uses the older one, so
both restores were right. No log of that run exists.

**A failed attempt.** A plain rerun had one pack for each row, because the class ended before a merge. With one write a second for 70 s after the backup, it had two.

**A second race.** The same experiment left a pack deleted for 70 s. A recovery point of the source noticed that, and rightly marked the shared backup `damaged`.
The restore was then refused before it read the pack. Without the delay, that needs a point within the few seconds of one restore.

**Fix.** The test takes the packs from the backup's manifest, and requires that exactly one has the row. The source's points are paused after the backup.
No assertion has changed. `LostObjectIT` covers what a point does about a missing pack.

**Tests.** `ImportIT.aCorruptObjectFailsTheRestoreAndIsNamedWithItsTable` and `resumesAfterAnIoErrorOfTheStore`.
