# A request that the CLI abandoned reverted a later hold

Found by an independent tester of clients and connectors. The CLI repeated `release` on a second manager, because the first
was slow. The first applied it later, over a confirmed `hold`, and the backup could expire.

Cause: `Catalog.append` validated the request again against any newer state. `hold`, `schedule`, `rate-limit`, `retention
forget` and `repository adopt` had the same fault.

Fix: the CLI reads the catalog's position once, and sends it with every attempt. Within the append, `ChangePrecondition`
reads the records since, and writes nothing if one concerns the same setting. A request ID in each record was rejected: it
changes the format, and does not stop a request that was abandoned and never repeated.

Cost: one more request for each of these commands. Of two concurrent opposite changes, one fails with `superseded`. An API
client without the header is protected only from when the manager begins its request. `expire` and `--discard-unlisted` have
no precondition: no command reverses them, and a hold refuses an expiry.

Test: `ApiServerTest.delayedRequestDoesNotRevertLaterChange`.
