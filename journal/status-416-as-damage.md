# A wrong response with status 416 marked intact backups as damaged

**Found by** an independent tester of storage faults, whose proxy answered `bytes=0-N` with 416. Five intact backups became `damaged`.

**Cause.** The S3 client took that status for the end of the object, and a short object counts as damage.

**Fix.** The client reads the object's size. If the offset is within it, the request is retried, and then fails as an outage.

**Cost.** One HEAD request for each read that starts beyond the end of an object.

**Test.** `S3RangeTest.status416CountsOnlyBeyondTheSizeOfTheObject`.
