# A backup commits a proposal whose row was deleted and purged (open)

**Found by** an independent tester of transactions under faults.

**Trigger.** A crash leaves a lightweight transaction unfinished, and its row is deleted and the tombstone purged before the next
backup or point.

**Effect.** The backup commits it, and the row returns in the live table.

**Cause,** from reading the code. `PaxosCompletion` repairs a proposal whatever its age. It should skip one that is older than
`gc_grace_seconds`, and report `unfinished_transactions`.

**Not fixed,** and no fix was tried. Workaround: back up after a crash, within `gc_grace_seconds`.

**Test.** [paxos_repair_resurrects_purged_rows.py](../cli/src/test/known-issues/paxos_repair_resurrects_purged_rows.py), which
`KnownIssuesIT` expects to fail.
