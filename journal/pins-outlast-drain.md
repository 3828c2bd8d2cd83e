# Pins outlasted a drain

Found by an independent review of restarts. An imported SSTable was compacted, the node was drained, and its data directory was moved. Cassandra then
returned 100 deleted rows, or refused to start.

The plugin's reference kept the obsolete files, and a drained node deletes nothing. Cassandra's transaction log names them by absolute path, so it removes them at
startup only in the same directory.

A pre-shutdown hook now ends every snapshot, releases the added SSTables, and waits for the running captures and then for Cassandra's deletions, up to 20 s each.
A draining node refuses new snapshots. The existing post-shutdown hook is too late: the executor that deletes files has stopped by then.

A node that is killed still leaves its pinned files, as it leaves those of Cassandra's own streams and validations.

Cost: an upload no longer continues on a drained node. Test: `AddedSstablesIT.drainReleasesEveryPinAndRefusesNewOnes`.

**After a kill,** Cassandra had deleted the input with the tombstone, and loaded the pinned input again in a moved directory. [With `-javaagent`](javaagent.md), `ObsoleteFiles` now deletes
the inputs of each committed transaction beside its log. Test: `SnapshotIT.rowsOfAPinnedSstableStayDeletedIfAKilledNodeIsMoved`. Three fixes had been rejected before:

| Fix | Obstacle |
| --- | --- |
| Correct the transaction logs at startup | An attached plugin is loaded only after Cassandra has opened the SSTables |
| Keep every input of a compaction while one is pinned | It must hold for later compactions too, so a long upload could retain several copies of a table |
| Pin by hard link | It replaces the mechanism of every snapshot, and links outlast a crash |
