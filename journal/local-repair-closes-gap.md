# A repair in one datacenter closes a gap (open)

**Found by** an independent tester of the fixes of 0.3.0.

**Trigger.** All replicas of a datacenter lose `QUORUM` writes, and `nodetool repair -local` follows (seen once).

**Effect.** A backup that lacks the surviving replica is `restorable` without them.

**Cause,** from reading the code. `RepairRecord.hasCurrentReplicas` compares the participants only in the node's datacenter.

**Not fixed,** and no fix was tried. Workaround: repair all datacenters.

**Test.** None yet.
