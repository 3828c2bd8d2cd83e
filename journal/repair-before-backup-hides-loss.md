# A repair before the next backup hid a data loss

**Found by** an independent tester of the fixes of 0.3.0. Both replicas of a table restarted without its files, and the repair that
`status` advised ran. The next backup had 0 of 1,000 rows; there was no `data_lost`, and nothing was held.

**Cause.** `LossCheck` took each replica without an open gap for intact. A repair among empty replicas closes their gaps too.

**Fix.** The plugin keeps its closed gaps under random IDs (`ClosedGapHistory`), and each commit lists those IDs. A replica is not intact
where it had a gap at any time since the keyspace's last backup. If only unsaved replicas can be intact, the backup is `unchecked`:
retention keeps the one before it, and a later backup decides.

**Rejected.** Taking every node with a new loss ID for empty: `removenode` gives one to nearly all nodes. Comparing the IDs of the
repairs that closed the gaps: a node that restarts before it reads a repair's history closes its gap by another.

**Cost.** A false `data_lost` if all replicas of a range had gaps in turn between two backups, with repairs in between. Each node's
state and root manifest entry has up to four more lists of ranges.

**Tests.** `LossCheckTest`, `ClosedGapHistoryTest`, `DataLossIT`.
