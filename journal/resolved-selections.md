# Which tables a backup, a point and the log have

## The set of a backup or point

Three known issues had one cause: globs were compared with each other over all possible names, which can only answer "maybe".

| Option | Result |
| --- | --- |
| Store the table IDs in each root manifest | Calculated: 144 KB for 9,000 tables, 415 MB a day at one point in 30 s. As deltas it needs a second chain of layers, with its own pins and damage |
| Store them in the catalog, so that retention can compare sets | Not built. Every backup of formats 1 to 4 would still need the comparison of globs, and a point has no record |
| **The stored schema and the selection are the set** | Chosen. The schema is that at the barrier, and its layers already follow the changed tables. The only set that globs could not express was a union of schedules, so a selection gained `alternatives` |

That deleted the approximate union of a series, the pass that excluded its surplus by name, and the limit of 1,000 such names. The nodes get the exact union too,
so they no longer report the surplus as unsaved in each point. Code that has a schema or a name now asks about names: the adoption's check, the evidence of a replacement,
whether a restore loads every table, and the ages of tables.

**What remains.** `TableSet` still compares globs where only the catalog is read: in retention, in the choice of `latest`, and for damage and losses.
Replacing it needs each backup's set in the catalog, and a migration that reads the schema of every retained backup.

## The log without a schedule

Without a schedule the log held every table, so `backup --exclude shop.cards` was followed by the upload of that table.

| Option | Result |
| --- | --- |
| The newest backup's selection | One `backup --exclude big.*` would silently end the points of those tables, and each change is a gap on all nodes |
| The union of the retained backups | Expiry would cause gaps, and after the expiry of all backups there is no answer |
| **The union of all committed backups, kept in the catalog's state** | Chosen. A backup with `--include` does not extend one without, because an occasional backup of one table must not cost every node its bases |

The test fixture started each cluster's log with a backup of `system_auth` alone, and so relied on the fault. It now backs up all tables.

## Records that no restore can use

A table with compact storage, or a counter table with a tombstone, is always saved as a snapshot, yet its records were stored.

| Option | Result |
| --- | --- |
| Omit a record if its table is ineligible when it is read | Wrong: the reader lags, and a cut from just before the change needs the record |
| Also report a `SkippedUpdate`, as for oversized updates | Sound, but each read would replace the generation and add a mark, for which the log has little room |
| **Omit it if it follows the position at which the reader found the table ineligible, and the same cause still holds** | Chosen. No message and no invalidation |

The cause must be one that cannot leave and return unnoticed, or a cut in an eligible period between two reads would lose its records. So it is a definition's epoch, or one SSTable with a tombstone.
A counter's unflushed tombstone does not qualify: it does not end the generation, and those records are still stored.
