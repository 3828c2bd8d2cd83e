# A client's schema change failed during a restore with bulk entries

**Found by** a full test run. In `BulkCreationIT`, a `CREATE TYPE` on a CMS member got a server error: "Can't construct a continuous log since Epoch{epoch=65}
and inclusion of snapshots is disallowed". The test had passed many times before. Cassandra raises that error after it has committed the statement.

**Cause.** A member answers a commit from its local log, which must have no gap. `BulkEntryRecorder` [fills the gap](bulk-schema-creation.md) that a bulk entry leaves, but missed three cases:

1. A member that is two bulk entries behind gets a peer's snapshot in their place. That snapshot has no entry ID, so the recorder took it for Cassandra's own.
2. The recorder read the skipped entries from the member's own replica of the distributed log, which can lack them.
3. After a partition, the member receives the log before its failure detector counts its peers as live, so a `QUORUM` read is unavailable.

**Fix.** For a snapshot without our ID that skips at most 100 entries, the recorder reads those entries, and records them if one is a bulk entry. It reads at `QUORUM` if
its own replica lacks one, and repeats an unavailable read for up to 10 s.

**Attempts.** A first reproduction blocked Paxos responses and got only a commit timeout. A second cut a member off, committed two bulk entries, reconnected it and at once sent it a statement:

| Code | Short partition | Until the member counts its peers as down |
| --- | --- | --- |
| Unfixed | 5 of 25 statements failed | Not run |
| Cases 1 and 2 fixed | 1 of 65 | 5 of 5 |
| All three fixed | Not run | 0 of 5 |

The single failure left no log. Case 3 was the guess for it, and the last column confirms that case, but not that it was that failure's cause.
Using bulk entries only with a sole CMS member was rejected: a restore of 9,000 tables would take hours on any production cluster.

A full test run then found a fourth case: the member's replica had a row without some columns, on which Cassandra's reader throws. The read repair of a query that selects fewer columns
leaves such a row, and the plugin has such queries. A failed local read now also falls back to the quorum. Whether those rows disturb Cassandra's own local reads was not examined.

**Test.** `LaggingCmsMemberIT`. Its case of a partition was added after the fix; the table above has that case without it.

**Cost.** A CMS member that lacks skipped entries applies no further entry while it reads them: one quorum read, or 10 s and a read timeout at most.

**What remains.** A member without the plugin, one that is over 100 entries behind, or one without a quorum for 10 s keeps the gap, as it does after Cassandra's own snapshots.
A statement that the member or a lagging node began before the gap can then fail although it was committed.
