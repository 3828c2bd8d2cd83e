# A backup commits a proposal with a renamed column (open)

**Found by** an independent tester of transactions under faults.

**Trigger.** A crash leaves a lightweight transaction unfinished, and a key takes the name of one of its dropped columns.

**Effect.** Backups of all tables fail, and so do flushes of that one.

**Cause,** from reading the code. The proposal's column probably resolves to the key column, and the Paxos repair commits that
cell to the live memtable, where `AbstractMemtable.columns` asserts. `TablePinner` then fails the whole node for one table.

**Not fixed,** and no fix was tried. Workaround: back up after a crash, before `RENAME`.

**Test.** None yet.
