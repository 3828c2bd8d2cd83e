# The record check compares with the source

**Problem.** A checker outside this repository records every statement of 16 writers and a schema changer on 4 nodes, while faults hit nodes, agents, managers and MinIO.
It restores backups and recovery points into another cluster, and compares each cell with the record. It uses no product code. It had two kinds of false reports, and one excuse that could hide a loss.

| Flaw | Correction |
| --- | --- |
| A rolled-back disk returns truncated rows to the source, and the checker blamed the backup | It reads the truncated tables from the source every second. A value that the source returned is excused, unless the source did so only after a rollback that followed the backup |
| A node that replays the metadata log acknowledges writes to an earlier table or column of the same name | After a node's start, the writer reads such a write back at `ALL`. If the source lacks it, the backup may lack it |
| After several crashes, a missing deletion, increment or transaction was excused without reading the source, and so was any loss if that read failed | A loss is a violation if the source has the statement, and excused if the source provably lacks it. The rest is counted as undecided |
| Its reads at `ALL` repaired replicas, which hides losses | The tables have `read_repair = 'NONE'` |

A second maintainer checked the change, and found that a later rollback could excuse an earlier backup: the condition in the first row is the result.

**Planted errors.** After the first restore and every tenth, the checker plants errors, and must report each kind: a lost, stale, invented or undeleted cell, a wrong TTL,
a wrong counter or transaction, a missing table and an extra column. A lost cell and a low counter must also survive the excuse for crashes, under a record that claims two lost disks.

## Results

Each run had 7 minutes of faults, on a machine with a load average of 30 to 230.

| Commit | Plugin | Faults | Backups | Restored backups and points | Cells | Wrong | Excused or undecided | Plantings found |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d61fa697 | Attached on three nodes | 27, with two emptied disks and a kill of all nodes | 47 restorable, 1 incomplete | 49 and 26 | 916,927 | 0 | 0 | 8 of 8 |
| 0cbf847d | `-javaagent` on all | 30, with a rolled-back disk and three kills of a node | 31 restorable, 2 incomplete | 27 and 15 | 353,241 | 0 | 0 | 5 of 5 |
| 29c75736 | `-javaagent` on all | 33, with two emptied disks and a kill of all nodes | 54 restorable, 1 incomplete | 41 and 21 | 788,561 | 0 | 4 and 7 | 7 of 7 |

The second run's seed was chosen beforehand so that it has a rollback. The column of excused losses does not count what the first two corrections excuse.
In the third run, 11 restores from after the kill of all nodes each lacked one statement that was acknowledged within 2 s of a crash. For 4 the source provably lacked it too, and for 7 the comparison was undecided.
It is probably one statement, but the checker does not keep the excused ones. The checker tests no time bound.
