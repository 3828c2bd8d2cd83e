# The API, failover and tokens

## Failover in the client

A paused manager still accepts TCP connections, and a killed one may have started the operation without answering.

- **The client chooses the operation's ID.** Repeating a start on another manager then starts nothing twice. A cleanup has
  no catalog record until it ends, so its long poll is the same `PUT` repeated: on another manager it starts a new cleanup,
  which finishes the work.
- **A liveness request with a 2 s timeout selects the manager**, and its connection is reused. One timeout for both purposes
  would have been either too short for planning a restore or too long for a paused manager. Timeouts double on each retry,
  so a slow manager is not mistaken for a dead one forever. With the first of two managers paused, one `backup` took about 4 s.
- **503 also moves to the next manager.** The first version failed over only on connection errors, so one manager cut off
  from the store would have failed commands that another could serve.
- Long polls replace sleeps: the response leaves when the commit lands.

We first accepted that a repeated `expire ID` reports `not_found`, expecting a lost response to be rare. The fault campaign hit
it twice. Expiring backups that have all expired already now succeeds; an ID that never existed still fails.

## Strict requests

Unknown fields and query parameters are refused. `POST /expirations?dry_run=true` or `{"dryRun": true}` would otherwise
expire backups. The role follows from the HTTP method, so a new route cannot lack a check.

## Where tokens live

| Option | For | Against |
| --- | --- | --- |
| The catalog | One copy, audited | A staging cluster that reads production's repository would share its tokens; a manager with read access could not add one; `status` could not authenticate during a store outage |
| A file of hashes on each manager (chosen) | Works without the store; deployed like the certificates | Copies can differ |

The first version only edited the local file and printed a reminder to copy it. That left a revoked token valid on the other
managers while the command exited 0. `token revoke` now calls every manager and fails unless all confirm. Creation stays
local, because a forgotten copy there only refuses access, and because an API that creates tokens would let a stolen one
replace itself.

## Metrics and the web page

Metrics are computed from the catalog at each scrape. Counters in the manager would differ between managers and reset on
restart, and "no backup yet" would be an absent series; it is `+Inf`, so the alert fires. The cost is one status call, which
reaches every agent, per scrape. The web page first made that call every second during a backup; it now repeats it every
15 s, or when a backup changes its status.

Only the lease holder knows a running backup's progress, so with two managers the page showed none for about half of the
scheduled backups. Trying each manager in the command would not have helped the page, so the manager that is asked fetches
the progress from the others, with the caller's token.

The page spaces backups evenly and not by time: under the default retention, a linear axis would squeeze 48 hourly backups
into about 1% of the width.
