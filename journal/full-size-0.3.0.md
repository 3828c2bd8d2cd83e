# Where the time went at full size, at 6981cac

**Question.** Continuous backup had run on 24 nodes at most, and 120 nodes with 9,000 tables need 600 GB of memory, so one machine cannot answer this:
how long does a backup take at the target size, where does that time go, what do faults add, and does the backup restore?

**Answer.** 14.5 s at the median and 41 s at worst, against a limit of about 0.3 s. The machines mostly wait. The default restore did not get past planning.

One run, of 60 minutes. 120 real nodes on 2-core virtual machines (`bench ring` settings, 16 random tokens, three racks), 9,000 tables, 35 GiB,
3,000 mixed writes of 4 KB a second, a schema change every 3 s. The store was MinIO on eight 6-core machines (`EC:1`), capped at 300 MB/s during the timed backups.
Backups were requested through the API every 23 s, beside recovery points. The network is tunnelled, and the machines' speeds differ. No peer ran. Thread dumps of late nodes
were taken during the last eight backups, and a request trace during four.

## Where the time goes

22 backups without a fault took **14.5 s (5.1 to 40.6)**. Twenty had all nodes.

**Limit: about 0.3 s**, calculated. Six serial store requests at 10 to 40 ms (this store's medians for small objects), four RPC rounds and the barrier at 2 ms each, and one second of log at 300 MB/s.
The cluster stores about 10 MB of log a second, so a tail of 30 s alone takes 1 s at this cap: it must be short before the request.

| Seconds from the request; median of 22 backups (worst) | Half of the nodes | 90% | Last |
| --- | --- | --- | --- |
| Snapshot taken | 1.4 (10.7) | 2.5 (16.1) | 5.5 (35.0) |
| Upload done | 4.4 (11.0) | 4.6 (21.3) | 8.4 (35.2) |
| Node manifest stored and checked | 13.2 (39.4) | 13.9 (39.7) | 14.0 (39.9) |

| A node, until its upload is done | Mean, s | Median | p99 |
| --- | --- | --- | --- |
| Waiting for the plugin's snapshot | 1.76 | 0.73 | 15.6 |
| Waiting for the first listing | 2.29 | 2.11 | 6.1 |
| Uploading | 0.56 | 0.35 | 3.3 |

Until 90% had uploaded, a node's two cores were: Cassandra 0.79, plugin 0.14, agent 0.12, other 0.24, disk wait 0.02, **idle 0.54**. It sent 0.9 MB/s. The store's machines used 1.8 of 6 cores.
A node made 43 store requests for a backup (p99: 269), and uploaded kilobytes beside the log's tail.

| Why the last ones were last | Evidence |
| --- | --- |
| **The snapshot waits until the node has applied `DROP TABLE`** | 46 of 56 thread dumps of nodes that were 8 s late: `resolveDropEpoch`, `DecidedMetadata.applyEpoch`, `LogCatchUp.awaitEpoch`. So `deriveNextMetadata` had given up; why is not known. The node itself was mostly in `TableMetrics.release`, which scans all metrics. Nodes lag by up to 30 s at each drop |
| All wait for that node | It answers probes, so no timeout applies. The barrier, and with it every manifest, follows the last snapshot |
| Listings | 18,700 of 43,300 requests in 120 s. One of a session directory took 1.5 s (p99 5.9 s), and many were hedged. A second listing follows the manifest |
| A late or silent node repeats the round for all | "Stopped answering after its snapshot" on one node made the upload step 9 to 14 s |
| Full collections of 3 to 5 s | The last node in 2 of the 11 backups whose last snapshot took over 5 s. Some node is often in one, so a design must not need all 120 |
| The barrier | Under 0.6 s in 19 backups; 1.5, 2.6 and 13.5 s in the others |

## Faults, points and resources

| Event, one run each | Seconds |
| --- | --- |
| An agent is killed; the next backup, while it restarts | 7.0; 22.4 |
| A CMS member is paused for 20 s | 20.3 |
| The manager is killed and restarted | 44.6 |
| A rack of 40 nodes is killed; the next four backups | 41.7; 13.2, 36.7, 22.5, 12.7 |

All ended `restorable`; none of these was restored. With the rack down, the client's writes nearly stopped, each backup and point logged 40 warnings about roles, and `status` printed 342 lines.

| Figure | Result |
| --- | --- |
| First backup, uncapped | 43 s, for 23 GiB. The first bases then took 3.6 minutes, in which the store grew by 19 GiB |
| Recovery points | Each takes 9.6 s (4.6 to 14.4). The newest is up to 46 s old, and 53 s with a fault. **All are `incomplete`**, because of one counter table |
| Log, in 120 s | 2.3 GB written and 1.4 GB read back for merges, which all nodes do together |
| CPU of a node over the run | Plugin 0.10 core and agent 0.08, for 75 replica writes a second |
| Peak memory | Agent 702 MiB, manager 1,138 MiB |

## Restore

The slowest backup (48 GiB), into a new ring with the same tokens, from the uncapped store.

| Restore | Result |
| --- | --- |
| Default | **`--dry-run` had not ended after 5 minutes**, at 2,500 requests a second, mostly for segments. The command times out at 120 s and starts another plan, and the abandoned ones keep running on the agents. The next restore was refused with a timeout, until the agents were restarted |
| `--own-files` | **425 s**: planning 59, schema 299 (the download had ended after 180), import and indexes 17, removing the marks 49. Its progress said "imported" before the import, and ended at 34.7 of "about 50.5 GiB" |

`bench ring check` passed for 127 of its 128 shards: 5,022,216 rows. Shard 0, with the largest table, stopped before its rows, twice, **at differences that the source had too**:

- It expected `temporary_1_7` to be dropped. The nodes' logs show no such drop: the load generator's statements overtake each other after timeouts.
- One acknowledged counter increment was missing at `QUORUM`. In two backups, only one of the three replicas had it; why is not known. All 12,196 restored counter cells equal the saved ones, replica by replica.

## What the run changed in the benchmark

The run needed separate scripts for its tables, and its own check could not finish. `bench ring` now does both.

| Problem | Cause | Change |
| --- | --- | --- |
| `temporary_1_7` was acknowledged as dropped, and was not | We guessed that statements overtook each other after timeouts. Cassandra's source shows a simpler cause: a coordinator first applies a statement to its own schema, and answers at once if nothing changes. One that lagged behind the `CREATE` thus acknowledged `DROP TABLE IF EXISTS` without committing it | The statements on one table keep their coordinator. After a failure, the new one first commits a comment, which proves that it has caught up |
| One difference hid the rows of the largest table | The check threw at the first | It collects all, and can discount those that a check of the source found |
| Six minutes of CQL for 6 million rows | Eight clients sent every row through a coordinator | `load` has each node apply its own rows. They still pass through its commit log and memtables, so flushes and compactions leave the same kind of SSTables. Writing SSTables directly would be faster, but would leave no compaction debt and no overwritten rows |
| Step times came from log lines and thread dumps | | Each backup reports them for each node |

One ordered queue for all statements was rejected: a coordinator that is 30 s behind a drop would then pause all schema changes, which softens the workload.
