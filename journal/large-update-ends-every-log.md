# One large update ends the log of every table (open)

**Found by** an independent tester of storage faults.

**Trigger.** One update exceeds 16 MiB.

**Effect.** Every table's log ends on its replicas.

**Cause,** from reading the code. The update exceeds the limit of `RecordBatch`. Only that table's generation should end.

**Not fixed,** and no fix was tried. Workaround: run `backup`.

**Test.** [large_update_ends_every_log.py](../cli/src/test/known-issues/large_update_ends_every_log.py), which `KnownIssuesIT`
expects to fail.
