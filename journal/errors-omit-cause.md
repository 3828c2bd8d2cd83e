# Some errors omit their cause or remedy

**Found by** an independent tester of an earlier release.

**Trigger.** Cassandra is stopped; `--include` of a table dropped one backup ago; a damaged or rolled-back catalog.

**Effect.** The message omits the cause or the remedy.

**Cause.** `SourceSelection` says only "matches no table".
`repository repair --dry-run` names no lost backup or hold, and a restore on a damaged catalog does not
mention `--read-only`.

**Fix.** The refusal names `list --table`, which finds the table's backups. Searching in the refusal itself would read every
backup's schema for each mistyped name. The dry run of a repair lists the backups that have objects but no readable record, and
says that holds in lost records are gone; nothing stored can name them. A restore that cannot record its start names `--read-only`.

**A wrong guess.** `PluginAttacher` needed no change. Its message goes on to say that no process listens on the node's port,
and to start Cassandra, which `AttachIT` checks.

**Test.** `ErrorRemediesIT`.
