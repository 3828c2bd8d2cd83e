# One large update ended the log of every table

**Found by** an independent tester of storage faults, with one `INSERT` of 17 MB and a raised `max_mutation_size`.

**Cause.** `RecordBatch` refuses an update above 16 MiB, to bound the agent's heap, and any failed read ends the log.

**Fix.** The plugin skips the update, replaces that table's generation, and names it in the response. The generation alone would not do:
a cut can have reused the base between the write and its read. So the agent also fails such a cut, and the next attempt takes the table's snapshot.
It keeps those positions only in memory, since no attempt outlives the agent.

An oversized update that is not stored when the log is sealed still ends the log, because the sealed generations cannot reflect it.

**Cost.** A new base of the table for each such update.

**Tests.** `LogIsolationIT.oversizedUpdateCostsOnlyItsTableANewBase`, and `ContinuousBackupTest.oversizedUpdateThatIsReadAfterTheCutDiscardsOnlyItsBase` for the race.

**Expected to fail:** `NodeStateIT.logResumesAfterARestartWithAnUnstoredOversizedUpdate`.
