# The API misreads empty values and `HEAD` (open)

**Found by** an independent tester of the interfaces.

**Trigger.** `"dry_run": null` in `POST /expirations`; `PUT /rate-limit` with `{}`; `HEAD /health/ready`.

**Effect.** Backups expire; no limit; always 200.

**Cause,** from reading the code. `ApiJson` coerces null and absent values to defaults, and Javalin answers `HEAD` without the
route's handler.

**Not fixed,** and no fix was tried. Workaround: send explicit values, and `GET`.

**Test.** [api_misreads_empty_values.py](../cli/src/test/known-issues/api_misreads_empty_values.py), which `KnownIssuesIT` expects
to fail.
