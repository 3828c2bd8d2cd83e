# One table that could not be staged left all others unfinished

**Found.** By an independent tester of data types and schemas. When the data of one table failed, the other tables of the restore
stayed empty or marked.

**Cause.** An agent ended its whole job at the first failure of any table.

**Fix.** A failure of a table's replicas, of the worker or of the import is reported like a rejected import, which the manager
already isolates. It completes the other tables, and then fails and names this one. A failure that may be transient is first
retried five times.

**Alternatives, cost and what remains.** A `--replace` still fails as a whole if a table cannot be staged, which is normally
before its first drop. So does a restore whose roles fail, because no mark would show that they are incomplete. A refusal before
the start still refuses all tables, and changes nothing.

**Test.** `AlteredSchemaIT.tableWithoutAReadableReplicaFailsAlone`.

**Expected to fail:** `DirectoryFaultsIT.corruptTableFailsAloneInAReplacement`.
