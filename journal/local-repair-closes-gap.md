# A repair in one datacenter closed a gap

**Found by** an independent tester of the fixes of 0.3.0. Both replicas of a datacenter lost `QUORUM` writes in a crash. After
`nodetool repair --full -local`, a backup without the surviving replica was `restorable` with 0 of 1,000 rows.

**Cause.** `RepairRecord.hasCurrentReplicas` compared a repair's participants only in the node's datacenter. That suffices for
`LOCAL_QUORUM` writes, but not for `QUORUM` writes, or in a new datacenter whose replicas are all empty.

**Fix.** A repair closes a gap only if every replica of the range took part.

**Cost.** A cluster that repairs each datacenter separately needs one repair across them after each gap.

**Test.** `DatacenterGapIT.onlyARepairOfAllDatacentersClosesAGap`.
