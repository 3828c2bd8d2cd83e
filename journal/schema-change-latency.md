# Do backups slow schema changes?

**Question.** In one run on an overloaded machine, 2 of 231 schema changes took 11 and 13 s, one of them during a backup.

**Method.** One real node with 9,000 tables and no traffic, on a machine with a load of about 80. Eight pairs of windows alternated: backups 0.2 s apart (114 in all), and the manager and agent stopped by `SIGSTOP`.
The plugin stays loaded in both, so a wall-clock profile of Cassandra's log follower gave its share.

| Median (maximum), ms | Statements in each column | With backups | Services stopped |
| --- | --- | --- | --- |
| `ALTER TABLE ... ADD` | 32 | 308 (500) | 328 (499) |
| `CREATE TABLE` | 8 | 341 (466) | 386 (495) |
| `DROP TABLE` | 8 | 4,475 (5,200) | 4,205 (8,806) |

**Answer.** No difference shows, and the slowest statement ran without backups. The plugin's listeners took 2.8% of the follower's time on entries. Five sixths of that is `DroppedTables.recordDrops`,
which visits every table twice for each epoch, and could skip the unchanged keyspaces.

**Not covered.** Several nodes, and client traffic. There, 0.3.0 had a way to delay a schema change: each `SERIAL` read of its barrier [blocked a thread](lagging-log-followers.md#why-it-gave-up) of each CMS member that was behind,
and a commit needs those threads. That read is gone. Whether it caused the two slow statements is not known.
