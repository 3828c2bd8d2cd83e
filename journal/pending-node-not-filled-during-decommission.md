# A pending node is not filled during a decommission (open)

**Found by** an independent tester of restores.

**Trigger.** A restored table has a pending node while another leaves the ring.

**Effect.** It is not filled until then, so reads at `ONE` miss rows.

**Cause,** from reading the code. `FilledRanges.planTransfer` chooses a source for a range that it will own only after the move,
and Cassandra refuses to stream that range.

**Not fixed,** and no fix was tried. Workaround: read at `QUORUM`.

**Test.** None yet.
