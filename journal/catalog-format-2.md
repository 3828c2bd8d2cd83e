# Catalog format 2

## Problem

Format 1 was Jackson's reflection over the domain records. Renaming a component changed the format, any unknown field
stopped a reader even in a checkpoint, and replay ran today's validation, so a stricter rule could make an old repository
unreadable. Every key, pin and cleanup rule took a backup for its writer, which continuous backup cannot use.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Stored types | One `StoredType` per value, with literal field names. An append decodes its own bytes and compares the event | A parallel set of Jackson records: two conversions per type, and names still come from components. Protobuf's JSON mapping: format 1 would need a second parser |
| Evolution | A minimum reader and writer version in each record | Stopping at any unknown field: `list` on an old laptop would fail for a field that it does not need |
| Upgrade | The first format 2 record, which 0.1.0 cannot parse | Raising `format_version` in the descriptor. Running processes have cached it, so it stops no old manager, and it stops every old agent that restarts |
| Format 1 checkpoints | Read, with defaults for new fields | Skipping them: a year has about 35,000 records, which is minutes of sequential requests before the first slot |

The upgrade needs no new mechanism: an old manager's next append conflicts with the new record, and its read then fails.
The danger is the reverse one. A new `verify`, or a drill cluster's restore, would upgrade the catalog while all of
production's managers are old, and stop its backups. A format 1 catalog has no `location`, so both treat it as a copy.

`RollingUpgradeIT` ran the programs of 632743b (two managers, two agents, an encrypted directory, a slot each minute) and
replaced them one at a time. No slot was missed, the backup that the old manager was running was finished by the new one,
and a backup from each stage restored its rows.

## Room for continuous backup

An upload session is a writer with open and close records. In the reuse graph it is a vertex that never ends a search, like
a partial upload. A session can pin its predecessor, so rotating one does not fail a commit that is on its way.

Recovery points are not built. They would be a second numbered, hash-chained series under `catalog/points/SESSION_ID/`,
in the same envelope. The session's pin protects what they reference, so they need no record in the log, stay out of
`audit`, and are deleted with their session. An event that keeps a closed session for the recovery window would raise
`min_writer_version` only.
