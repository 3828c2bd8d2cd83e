# Status, retention and `latest` per table

## Problem

At 632743b a backup had one status, and retries, retention, `latest` and the age all read it. `TableStatusIT` showed on
one real node: one corrupt SSTable made the schedule retry its slot; a table with a fill mark gave `restorable`; after a
schedule gained an `exclude`, `restore latest` returned the older backup and exited 0; and dropping one table that a
schedule named failed the backups of its other tables.

## What the catalog stores

| Option | Result |
| --- | --- |
| A status for each table in each backup | Not built: 9,000 entries for each backup in every checkpoint |
| Read root manifests and schemas when deciding | Not built: expiry is decided inside the catalog's append, and a lost manifest would stop it |
| At most 128 globs of exceptions, widened to keyspaces and then to `*.*` | Chosen |

Measured on 100 hourly backups, the best of five calls, on a shared machine under load:

| Exceptions in each backup | State, uncompressed JSON bytes per backup | `Retention.selectExpired` |
| --- | --- | --- |
| None | 822 | 2.4 ms |
| One | 925 | 2.5 ms |
| The same 128 | 6,170 | 30 ms |
| Another 128 of 9,000 each time | 6,455 | 766 ms |

Without a schema, "is this some table's newest backup?" is a question about globs. `TableSet` answers it with errors in
one direction only: it may keep a backup or refuse `latest` without need. The cost of the bound is that problems in more
than 128 keyspaces make a backup count for no table. A restore by ID reads the root manifest and stays exact.

## Decisions

- **Counts.** Applying the whole policy to each table would freeze every kept backup of all teams for as long as one table
  is broken. Counting every backup would let an outage's retries displace a keyspace's history. So a transient reason
  does not fill that table's counts, a permanent one does, and the table's last good backup stays in both cases.
- **Retries.** The type of the reason is not enough: a keyspace at RF 1 lacks coverage for as long as a node is down.
  A table that the previous slot lacked too therefore causes no retry.
- **An unfinished table gives `incomplete`.** Staying `restorable` would need a restore that omits the table.
- **`restore latest` refuses** when tables have different newest backups. Combining backups would restore no single
  schema epoch, and either backup alone returns old data or omits a table.
- **"Restorable" names one status.** At 883ab03 `newest_restorable_id` and the age metric followed any backup with one
  restorable table, so that one team's table would not page everyone. A script that restored that ID failed. They are
  strict again, and the per-table view is `newest_usable_id`. The default alert stays on the strict age.

## What the simulation found

`ScheduleScenario` runs the real scheduler, backup procedure and retention on three managers with different policies.

- Seed 180: each selection kept its own last good backup of a table, although a newer selection had a better one. That rule
  is now global only.
- Seed 918 first looked like a flaw of the driver, whose takeovers go on after the faults end. It was the product's: a
  manager lost a lease and acquired it again, and its first run, which four agents had refused, committed `incomplete` under
  the new lease. A run now ends only under the lease with which it started.

A run of 2,000 seeds was stopped after ten minutes: `BackupSchedule` parsed its expression and probed 24 hours at each call.
It now caches both. After the two fixes, seeds 0 to 199 and 850 to 949 pass; the first 200 hold 4,622 backups, 3,116 expiries
and 808 manager crashes. Three planted bugs are caught.
