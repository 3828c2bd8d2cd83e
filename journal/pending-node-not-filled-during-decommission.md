# A pending node is not filled during a decommission

**Found by** an independent tester of restores.

**Trigger.** A restored table has a pending node while another leaves the ring.

**Effect.** It is not filled until then, so reads at `ONE` miss rows.

**Cause,** from reading the code. `FilledRanges.planTransfer` chooses a source for a range that it will own only after the move,
and Cassandra refuses to stream that range.

**Fix.** The ring's description now separates the present replicas from the future ones, and only a present one is a source. A range that must
be copied from every replica, as after `--own-files`, still waits for the end of the move.

**Test.** `FilledRangesTest.copiesNoRangeFromANodeThatIsStillGainingIt`.

**Expected to fail:** `FilledRangesTest.copiesFromDifferingReplicasDuringADecommission`.
