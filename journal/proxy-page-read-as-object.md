# A proxy's page passed for a corrupt object

**Found by** an independent tester of stores and retention. A proxy answered one `GET` with its own page and status 200. `restore latest-point` then restored an older point,
100 of 400 rows, without a warning. After one second of such pages, `show latest` reported a rollback, and `repository repair` "repaired" an intact catalog.

**Cause.** Listings, ranges and `PUT`s had each been taught to distrust status 200, but not the `GET` of a whole object, nor `HEAD`. An earlier fix read a catalog record four
times instead, without a delay, which treated the symptom for one caller. `latest-point` also skipped a corrupt entry with only a line in the log.

**Fix.** A response to `GET` or `HEAD` without an `ETag` is retried like a 503. `latest-point` warns about a newer point whose entry is corrupt.
A proxy that gives its own page an `ETag` still looks like corruption, and gets that warning.

**Tests.** `S3RangeTest.responseWithoutAnETagIsNeitherContentNorSize` and `UnrecordedDamageTest.latestPointNamesANewerPointWhoseEntryIsCorrupt`.

**Cost.** A proxy must pass the `ETag` of reads, as it already must for writes. There is no further request.
