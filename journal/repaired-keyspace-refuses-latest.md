# `latest` was refused after a repaired replication change while one node was down

**Found by** an independent tester of [an earlier fix](unchecked-source-passes-for-latest.md). The replication factor went from 1 to 3, a full repair followed, and one of three nodes
stopped before the next backup. Each backup was `restorable`, but `latest` was refused until the node returned, and the refusal advised a backup without the later rows.

**Cause.** A closed gap counts until a checked backup lists it. Only the stopped node could be intact, so each backup was unchecked, and that fix refused every unchecked backup.

**Attempt** (8c069def). `latest` was refused only if the root manifest had another reason: a node that was unchecked, an open gap, or a repaired loss.

**Rejected.** Taking the backup for a checked one. A loss that the former replica reports on its return would then hold no backup.

**Undone.** If that replica had lost its files before the repair, `latest` [restored without their rows](replication-change-hides-loss.md). The refusal stays, and the manual states it.
