# Downloading a damaged backup

## Problem

With one replica and one lost pack, `download` wrote no SSTable of that table, stopped, and reported `internal_error`. Incremental backups share old packs, so another backup may not help.

## Decision

| Option | Result |
| --- | --- |
| An option that allows omissions | Rejected: the user would find it only after a download of hours has failed |
| Succeed with a warning | Rejected: a script would load files in which deleted rows return |
| **Write the rest, and fail with `backup_damaged`** | The schema goes to `incomplete/`, so "no `schema.cql` means incomplete" still holds |

## How much is lost

The first version left out the failed input of a task. For an SSTable that is exact. But a table's whole log is one input, and a run's pack also holds its index. In the first test,
one lost pack of a log therefore cost both tables everything, their bases included. Now a log loses only its files in the damaged object, and an unreadable index only its own run. `restore --allow-incomplete` uses the same code.

A log with omissions gets another name, which is part of its task's name. Otherwise a repeated restore could reuse its staged result as that of the whole log.
