# An empty response passed for an empty listing

**Found by** an independent tester of stores and disks. A proxy answered one listing with status 200 and no body, and an hour of
recovery points expired for good.

**Cause.** The SDK parses an empty body, or any other XML document, as a listing whose fields are all null.
`PointService` expired a series on that one answer.

**Fix.** A page without a name, a key count, a truncation flag or an entry is retried. The same mistake was in three more places:

- A `GET` with neither a body nor a length read as a corrupt object. It is retried.
- A series now expires as empty only on [positive evidence](late-point-in-empty-series.md).
- `repository repair` deleted a point's entry if a listing lacked its root manifest, or if the entry read as corrupt. It now reads
  both copies of the root, keeps unreadable and held entries, and reports the point.

Three existing tests used `<ListBucketResult/>` as an empty listing. The SDK returns the same value for that as for an empty body,
so they now send `KeyCount`.

**Cost.** None. **Tests.** `S3FailureTest.successfulResponseThatIsNotAListingIsRetried` and `emptyBodyWithoutALengthIsNotTakenForAnEmptyObject`.
