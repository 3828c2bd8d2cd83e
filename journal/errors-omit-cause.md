# Some errors omit their cause or remedy (open)

**Found by** an independent tester of an earlier release.

**Trigger.** Cassandra is stopped; `--include` of a table dropped one backup ago; a damaged or rolled-back catalog.

**Effect.** The message omits the cause or the remedy.

**Cause,** from reading the code. `PluginAttacher` says only "Cannot load the plugin", and `SourceSelection` "matches no table",
which the test covers. `repository repair --dry-run` names no lost backup or hold, and a restore on a damaged catalog does not
mention `--read-only`.

**Not fixed,** and no fix was tried. Workaround: see `list --table` and [Repair](../docs/repair.md).

**Test.** [errors_omit_cause.py](../cli/src/test/known-issues/errors_omit_cause.py), which `KnownIssuesIT` expects to fail.
