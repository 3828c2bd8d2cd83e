# A throttled cleanup aborted

**Found by** a review of the dependencies and the store. Against a mock that accepts 3,500 keys a second, it stopped after 73,000 of 720,000 keys.

**Cause.** Sixteen sweeps compete for the rate, and a batch that loses twelve times in a row fails the cleanup.

**Fix.** A throttled batch starts its retries again if the server has deleted any key of this process meanwhile. The backoff then sets the pace,
and a store that accepts nothing still fails the cleanup.

**Cost.** None.

**Test.** `S3FailureTest.throttledDeletionContinuesWhileTheServerDeletesKeys`.
