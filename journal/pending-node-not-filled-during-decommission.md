# A pending node is not filled during a decommission

**Found by** an independent tester of restores.

**Trigger.** A restored table has a pending node while another leaves the ring.

**Effect.** It is not filled until then, so reads at `ONE` miss rows.

**Cause,** from reading the code. `FilledRanges.planTransfer` chooses a source for a range that it will own only after the move,
and Cassandra refuses to stream that range.

**Fix.** The ring's description now separates the present replicas from the future ones, and only a present one is a source.

After `--own-files` a range is copied from every filled replica, which included the one that is gaining it, so the fill still waited. That node is now left out
if a majority of the present replicas is filled, since they hold every quorum write. Leaving it out always was rejected: after the loss of a disk it can have
the only copy of a row. Without that majority, the fill waits for the end of the move, and `status` names the node.

**Test.** `FilledRangesTest.copiesNoRangeFromANodeThatIsStillGainingIt` and `copiesFromDifferingReplicasDuringADecommission`.
