# Four more races in cluster tests

**Found by** a maintainer who reviewed the [earlier](races-in-restore-tests.md) [audits](races-with-points-in-repository-tests.md). None has failed CI, and none was
reproduced: the causes come from the product's code, which is right in each case. No assertion or workload has changed.

| Test | Race | Fix |
| --- | --- | --- |
| `WebPageIT.showsStragglerAndKeepsMarkupAsText` | The backup [omits the blocked node](continuous-waits.md) after 2 s. It could end before the page, which refreshes every 3 s when idle, or `cancel` saw it | `unreachable_node_timeout` is an hour. A reviewer found that this also lifted the page's limit of 20 s, which the test now asserts |
| `UnreadableReplicaIT.restoresAlthoughOneReplicaHadAWrongChunkOffset` | It needs three nodes in a backup that cannot require all replicas, and so omits a slow one | `unreachable_node_timeout` is 50 s, which keeps the wait of 10 s. A reviewer found the first value, 2 minutes, too lenient |
| `UnreadableReplicaIT.aNodeWhoseOwnFilesAreLostReadsTheOtherReplicas` | A point that began before the pause runs beside the backup, and could record the deleted packs | The manager restarts after the pause |
| Every user of `SafetyBackups.throttleUploads` | Agents learn of a rate limit after the command returns. If the manager stalled, the log stored the rows, and no backup was suspended | The test sends the manager's request to the agents before it writes |

`BackupDuringRestoreIT` had lost its check that a completed `--read-only` restore removes its mark, when such a restore could no longer replace a table. It has that check again.

**Wrong guesses.**

| Test | Guess | Why it is wrong |
| --- | --- | --- |
| `InterruptedDropsIT` | An import or bulk load succeeds once the drop's lease of 4 s has expired | `ReplicaWriteBlock` refuses them until the block is removed. The lease limits only the drop |
| `BackupDuringRestoreIT` | A merged run makes a backup need a blocked pack | A later merge does not change an attempt's runs. After an earlier one, the attempt discards the base, and the next takes a snapshot |
| `WebPageIT` | A point stores the rows before the node is blocked, so the node is no straggler | A backup's upload first lists the repository |

**Left,** because each needs a far longer stall of one thread than of the others:

- `ImportIT`: a point from before the pause would have to outlast a backup, a cleanup and a restore.
- `PaxosCommitIT.repairThatStartedBeforeATruncationCommitsNothingDuringIt`: a poll at intervals of 2 ms would have to miss the release over JMX and two Paxos rounds.

Also left is a `TRUNCATE` that [only a restarted node applies](checker-excused-failed-truncations.md). The checker requires the removal only of rows written at `ALL`, and the fault campaigns truncate
their table only once every node sees all others. `RestoreCampaignIT` still fails if a statement on another table takes 5 s without a node fault, since an exemption would weaken it.
