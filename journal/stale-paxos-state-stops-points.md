# One table's Paxos state stops all points (open)

**Found by** an independent tester of data and schemas.

**Trigger.** One table's Paxos state is unreadable, as after `CREATE TABLE WITH ID` with fewer columns.

**Effect.** No point of any table.

**Cause,** from reading the code. `RootManifestAssembler.addCoverage` counts the table in the point's coverage, so
`PointLifecycle.publishPoint` throws. Any other problem of one table on a quorum probably does the same.

**Not fixed,** and no fix was tried. Workaround: rely on backups; give the table a new ID.

**Test.** None yet.
