# Responses to range requests are not validated (open)

**Found by** an independent tester of storage faults.

**Trigger.** A proxy answers a range request chunked or short.

**Effect.** The restore fails, or an intact backup becomes `damaged`.

**Cause,** from reading the code. The S3 client relies on `Content-Length`, and does not compare it with `Content-Range`.

**Not fixed,** and no fix was tried. Workaround: fix the proxy; `verify --read-data`.

**Test of the open bug.** [range_response_not_validated.py](../cli/src/test/known-issues/range_response_not_validated.py),
which `KnownIssuesIT` expects to fail.
