# A test looked for a gap in a backup that lacked the node

**Found by** CI, once. After the second restart of a rolled-back node, `DiskLossIT` expected `disk_rolled_back` in a backup, and got no cause at all.

**Cause.** A backup names the gaps of the nodes that it saves. The other two replicas sufficed, and a continuous backup
[waits only briefly](continuous-waits.md) for a node that coverage does not need: 0.4 s in that class. The backup was right, and the test was wrong.
No log of that run exists. Pausing the node for 4.5 s gave the same result: `restorable`, coverage `quorum`, the node in `missing_nodes`, and no causes.

**Wrong guess.** That the restart had lost the gap. The ledger is durable before the witness's mark is adopted, and the kill would
have left at least `crashed`. After another kill and the same pause, a backup of all replicas still named `disk_rolled_back`.

**Fix.** The test's backup has `--require-all-replicas`. So do those of `DiskLossIT.nodeThatDropsUnreadableFilesNeedsALaterRepair` and
`InheritedGapIT`, which had the same race. The other tests of gaps stop an agent or have gaps on all replicas, so coverage needs their node.

**Test.** `DiskLossIT.rolledBackDiskIsDetectedByANodeWhoseAgentIsDown`.
