# A catalog record was confirmed without an acknowledged write

**Found by** a review of [the measurements on a distributed MinIO](write-once-keys.md), where the retry of an aborted PUT got 412
for an object that was readable but did not last. The loss of a whole record was not reproduced on a real store.

**Cause.** After a 412, `createIfAbsent` read the object, and took its own content for a success. A hedge did the same, and
then aborted the request that was writing the object.

**Fix.** If one of its own attempts had an unknown outcome, the writer sends the bytes once more with `If-Match`, and succeeds only
if that is acknowledged. The request is never repeated, because an aborted overwrite can destroy an acknowledged object.
Only its writer sends a record's primary, so each confirmed record has an acknowledged object that gets no later request.
Conditional writes are no longer hedged.

Only throwing an unknown outcome was rejected: the manager would read its record a second later, and report the commit.
A third copy under a new key would have changed the format and every reader.

**Cost.** A stalled conditional write waits for its timeout of 30 s, where a hedge took 0.3 s. On a server without `If-Match`,
a lost reply gives `store_error`.

**What remains.** Readers list what they can read. So if the writer dies, or its second write fails too, a record can be shown
before it is durable. The next append gives it an acknowledged mirror if it has none, and a manager that has seen it reports its loss.

**Tests.** `S3FailureTest.objectOfOwnUnacknowledgedAttemptIsWrittenAgain`, which replaces a test that demanded the former behavior, and
`conditionalWriteThatIsNeverAcknowledgedHasAnUnknownOutcome`.

**Test of the open bug.** `UnacknowledgedRecordTest`, which is expected to fail. Hiding a record without a mirror would hide a confirmed one whose mirror is lost,
and a reader with read-only credentials cannot write the mirror.
