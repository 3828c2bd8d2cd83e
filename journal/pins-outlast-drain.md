# Pins outlasted a drain

Found by an independent review of restarts. An imported SSTable was compacted, the node was drained, and its data directory was moved. Cassandra then
returned 100 deleted rows, or refused to start.

The plugin's reference kept the obsolete files, and a drained node deletes nothing. Cassandra's transaction log names them by absolute path, so it removes them at
startup only in the same directory.

A pre-shutdown hook now ends every snapshot, releases the added SSTables, and waits for the running captures and then for Cassandra's deletions, up to 20 s each.
A draining node refuses new snapshots. The existing post-shutdown hook is too late: the executor that deletes files has stopped by then.

A node that is killed still leaves its pinned files, as it leaves those of Cassandra's own streams and validations. Start it once before you move its directories.

Cost: an upload no longer continues on a drained node. Test: `AddedSstablesIT.drainReleasesEveryPinAndRefusesNewOnes`.

**The kill stays open.** `SnapshotIT.rowsOfAPinnedSstableStayDeletedIfAKilledNodeIsMoved` is expected to fail: Cassandra has deleted the input with the
tombstone, and loads the pinned input again. Three fixes were considered, and none was built:

| Fix | Obstacle |
| --- | --- |
| Correct the transaction logs at startup | An attached plugin is loaded only after Cassandra has opened the SSTables |
| Keep every input of a compaction while one is pinned | It must hold for later compactions too, so a long upload could retain several copies of a table |
| Pin by hard link | It replaces the mechanism of every snapshot, and links outlast a crash |
