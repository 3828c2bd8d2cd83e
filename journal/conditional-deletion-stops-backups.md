# An unfinished conditional deletion made every backup incomplete

Found by an independent tester of the fix for [purged rows](paxos-repair-resurrects-purged-rows.md), which caused it. No release had it.

**How it showed.** After a crash under `DELETE ... IF EXISTS` of rows, each backup was `unfinished_transactions`, for a proposal "older than gc_grace_seconds" that was seconds old.

**Cause.** `PartitionUpdate.maxTimestamp` ignores row deletions, so such an update had the lowest possible time.

**Fix.** An update without another timestamp is repaired, since it writes no cell that could return. There is no cost.

**Test.** `PaxosCommitIT.conditionalRowDeletionsThatNoReplicaHasCommittedAreRestored`.
