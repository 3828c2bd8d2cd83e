# Responses to range requests were not validated

**Found by** an independent tester of storage faults. A chunked response failed a restore with a `NullPointerException`. A short one,
or the whole object with status 200, marked an intact backup `damaged`.

**Cause.** The S3 client relied on `Content-Length`, and took the end of the body for the end of the object.

**Fix.** `RangeResponse` takes the offset and the object's size from `Content-Range`. A body that ends early is resumed, and a response
for another range is retried and then fails as an outage. Status 200 counts only for a range that covers the object, and with an `ETag`.
Skipping to the offset in a whole object was rejected: it would download a pack for each extent.

**Cost.** None with a server that follows the HTTP standard.

**Tests.** `S3RangeTest`. `brokenDownloadResumesAtTheNextByte` now sends the
`Content-Range` that status 206 requires.
