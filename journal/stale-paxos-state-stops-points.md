# One table's Paxos state stopped all points

**Found by** an independent tester of data and schemas. After `CREATE TABLE WITH ID` with fewer columns, that table's Paxos state was unreadable, and no point was taken.

**Cause.** `RootManifestAssembler.addCoverage` left only omitted tables out of a point's coverage, so `PointLifecycle.publishPoint` threw. A corrupt file or an
unfinished Accord transaction on a quorum did the same.

**Fix.** Every table that lacks a quorum through its replicas' problems is left out of that coverage. The point is `incomplete` and names the table, whose
restore needs `--allow-incomplete`, as with a backup.

**Cost.** The window now advances meanwhile, so the last point that has the table expires. Its last backup is kept.

**The table itself** stayed `incomplete`, because `PaxosCompletion` decoded an old commit even for a key without a proposal. It now reads `proposal_ballot` first.

**Test.** `BackupOutcomeTest.problemOfOneTableOnEveryReplicaDoesNotLowerTheCoverageOfAPoint` and `NodeStateIT.tableWithTheIdOfADroppedTableIsRestorable`.
