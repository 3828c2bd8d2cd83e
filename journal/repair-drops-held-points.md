# A repair dropped intact, held recovery points

**Found by** an independent tester, who removed both copies of the newest commit record. After the repair, a held point was `not_found`.

**Cause.** The later series pinned a backup without a commit, so the repair rejected its record, and then the hold.

**Fix.** The repair keeps such a series without pins, and cleanup is refused until it has expired. Keeping only the remaining pins was
rejected: the backup becomes `failed`, and cleanup would delete packs that the listed points need.

**Cost.** No space is freed for one window after such a repair, or for as long as the points are held.

**Test.** `RepositoryRepairTest.heldPointSurvivesTheLostCommitOfTheBackupThatItBuildsOn`.
