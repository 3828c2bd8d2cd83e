# A proxy's page with status 200 confirmed a write

**Found by** an independent tester of storage faults, whose proxy answered a PUT with its own page. The object counted as stored,
so both copies of a commit or a hold could be missing.

**Cause.** The S3 client checked only the status.

**Fix.** A response without an `ETag` leaves the outcome unknown, and the write is retried as after a lost response.

**Cost.** A server or proxy that omits the `ETag` of a PUT cannot be used.

**Test.** `S3FailureTest.putResponseWithoutAnETagConfirmsNoWrite`. `ScriptedS3Server` now sends an `ETag` for each PUT, as S3 does.
