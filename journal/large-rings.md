# Large rings: how they are built, and what they found

## The problem

The claims are about 120 nodes with 9,000 tables, and 1,000 nodes. An earlier spike showed that ordinary set-up does not
get there: 31 of 120 nodes had joined after 300 s, and 9,000 `CREATE TABLE` statements take over 30 minutes.

## Set-up

The seed commits the whole ring, then the whole schema, as one log entry each. The spike started the other nodes as
replacements of their own addresses and repaired their host IDs afterwards. We did not want that, because our coverage
rule rightly distrusts a replacement. Instead, the MBean wrapper that the nodes need anyway writes the installed host ID
into `system.local` when `StorageService` registers. The node then believes that it is restarting. This worked at the
first attempt.

| Ring | Until every node served CQL |
| --- | --- |
| 40 nodes, 30 tables, one 8-core machine | 133 s |
| 6 nodes, 9,000 tables, one 8-core machine | 183 s |
| 120 nodes, 9,000 tables, 2 cores each | 109 s for the seed, then about 3 minutes |
| 1,000 nodes, 30 tables, 8 to a 4-core machine | About 9 minutes |

Rows are a function of a seed, a stream and a sequence number. A recorded history, as in the fault campaign, would have
had to be shipped between machines; here any machine writes or checks any share from four numbers. The price is that
rows are only inserted. Overwrites and deletes are checked by the campaigns, not at this size.

## What only the large runs found

The rehearsals on one machine (40 small nodes; 6 nodes with 9,000 tables) restored without an error. Each fault below
needs many nodes and many tables together, or a store that is not on the same machine.

1. **The restore plan did not fit.** 120 copies of a plan with 9,000 definitions exhausted the manager's direct memory.
   We had held backups to "nodes plus tables" and never applied that to restores.
2. **The restore was bound by requests.** It downloaded 7.9 GiB in 187 s, 20 KB at a time, because packs were in schema
   order and restores read in table ID order. Sorting the snapshot, a one-line change, gave 20.3 GiB in the same time.
   The second ring had rows twice as large and two fewer backups, so not all of that gain is the sort's.
3. **It still is.** With sorted packs the store served about 1,600 requests a second at 75% of its CPU, and 39% of them
   read manifest blocks. A batch of 8 MiB costs one request for each source node and each backup that wrote part of it,
   and its manifest blocks are read again by the next batch. Retained blocks, larger batches and ordered packs
   later removed four fifths of the requests on a small ring ([restore-speed.md](restore-speed.md)).
4. **Hedging had no bound.** With the only CMS member dying, the manager could start a barrier read on every node. At most
   four are now pending.
5. **One straggler set a backup's time.** One agent needed 14.9 s for 40 MB when all others needed under 9 s. The log
   could not tell throttling from a slow request, and now can. The cause is unconfirmed.

## Wrong guesses

- We expected an increment of 1.2 GB to upload 1.2 GB. It uploaded 1.3 to 7.0 GB. An `ALTER TABLE` flushes its table, the
  schema changes follow the same Zipf distribution as the rows, and so the largest tables were compacted on every node
  about once a minute. The store's 600 MB/s then decides the time.
- We planned for two descriptors per SSTable. A compacted one holds three, and nodes died at the limit of 20,000. We first
  suspected our pins; a node without the plugin behaved the same.
- The seed of the 1,000-node ring ran out of its 900 MB heap during the first backup, and we suspected the barrier. Its
  log shows the heap full 12 s before the request, with thousands of gossip tasks pending. Two backups were correctly
  `data_only`. With 3 GB it recovered.
- To make stragglers, we capped one machine at 2 Mbit/s. Its eight nodes stopped answering, and as they hold adjacent
  ranges, the backup was correctly `incomplete` after 42 s. A delay of 300 ms made the stragglers that we had meant.

## The first 120-node run

It used commit 4da6599, and its restore was abandoned because of fault 2, so its backups do not count. The peer, the
slow disks, the killed manager and the lost quorum were timed only there. Fault-free increments took 12.1, 6.6, 8.8, 8.9
and 15.9 s; a node killed while another began a major compaction, 16.5 s.

## Measuring latency

Three nodes, MinIO and the client on one 8-core machine measured only their own overload: the control window's p99 was
18 to 29 s. Half of a peak that is probed for ten seconds is not sustainable once compaction starts, and the client did
not prepare its statements. `bench ring latency` puts each on its own machine. Its first minutes are still dominated by
compilation in the nodes, which favours the later window of each pair. With warm nodes and an unpaced capture (5102133),
ten backups gave pooled p99 ratios of 0.98 for reads, 1.15 for writes and 2.4 for 84 schema changes.

With the paced capture (c5dfe39) and a quieter control (40 to 97 ms), the ratios were 1.6 and 1.5. With the disk capped at
100 MiB/s and the network at 500 Mbit/s they were 5.3 and 3.7. We guessed that packs left at line rate, but sends are
paced already. The cause is not profiled. Untested suspects: the capture scans a changed memtable whole, for 13 to 20 s
here; its spool writes are not limited by bytes and compete with the commit log; and backups 30 s apart make the floor of
twice the rate of new bytes override the latency controller.

## Continuous backup on 24 nodes

The log had run on six nodes at most, so we rehearsed the 120-node scenario at a fifth of its size: one run, with the product of 8a1420c and
the benchmark of be43077. [The last section](#figures-of-the-run-on-24-nodes) has the figures. It ended ten minutes after the last
first base, so it contains no renewal by age. Neither the previous release nor a peer ran on this ring.

### The slow backups

Five of 21 took over 5 s. We guessed full collections, which pause these nodes for 3 to 6 s. That explains one (8.0 s), and two
of those with a node missing (9.1 and 7.5 s), when coverage needed the paused node. In the other four, the snapshot step took 4.5 to 8.2 s,
with no long collection on the slowest nodes.

We then took thread dumps of six nodes during four later backups, which slowed those backups. None had so slow a snapshot, so the cause is inferred.

| The cut's thread was in | Meanwhile |
| --- | --- |
| `BasePlanner.createPlan`, runnable, in most dumps, with no dominant frame | Mostly the flush of every dirty table for `DROP TABLE`, which leaves no idle time. Often a second `createPlan` for the agent's poll |
| `resolveDropEpoch`, which reads and applies each metadata entry up to the drop | The node's own metadata thread was applying schema changes |

So a cut's work follows the number of tables, and competes for two cores, with only the C1 compiler. Not built: a plan that is kept between cuts,
and going on without a slow node that answers but that coverage does not need.

### Requests and bytes

MinIO's trace of 380 s with 20 backups and 13 points has 29,364 requests, including the benchmark's poll each second.

| Agents' requests | Count | MB |
| --- | --- | --- |
| Writes of the log | 3,666 | 1,697 |
| Reads for its merge | 4,111 | 763 |
| Listings | 7,439 | 114 |
| Writes for backups | 3,015 | 14 |
| Writes for new and ineligible tables | 2,380 | 9 |
| Writes for points | 312 | 1 |

Cuts end the runs of all nodes together, so all reach 32 runs together, and merged within one minute. At this low rate a merge copies
nearly the whole log. The first bases took 5.9 GB after a first backup of 4.7 GB; we infer that it had captured memtables, which the first drop was still flushing.

### A healthy node was left out of the first backup

That backup has normal priority and saturated the store: a pack took up to 78 s, the schema's write 6.5 s, and `status` 2 to 4 s.
MinIO ended one `PUT` with 503 after 32 s and 2.8 MB. The trace shows no second attempt in the next 70 s, and the agent logged no hedge. The manager
went on without the node, 34 s after its last stored pack. We infer that the client was blocked in a send, and that the hedge's delay, four times a mean
latency which saturation had raised, exceeded the manager's 20 s without progress. A cap on that delay is untried; it must not bring back
[hedges of draining sockets](saturated-store.md). During the first bases, `status` took 0.7 s at the median of 17 calls, and 5.0 s once, during a full collection.

### The restore

We had planned on `--own-files`. It was correctly refused, because the newest point lacked the destroyed node. With other random tokens nearly every target
needs rows of every source, and downloads its small SSTables and its log whole: 222 GiB, as the agents count it, for 7.1 GiB. Planning took 50 s and the schema 152 s.

| First nine minutes | Requests | GB | Mean KB |
| --- | --- | --- | --- |
| Packs of the log | 697,567 | 11.8 | 17 |
| Packs of bases and backups | 202,258 | 27.4 | 136 |
| Segments | 85,706 | 2.8 | 33 |

That filled about a fifth of the tables. MinIO's four cores were saturated at 1,900 requests a second, without a bandwidth cap, and a node was 70% idle. After 18 minutes we restarted
16 agents with an 8-core copy of the store as their endpoint. They resumed, and the rate rose from about 100 to 450 MB/s.

By calculation, 120 nodes have five times the data and about 100 readers of each byte: 4 TB and 90 million requests. The remedy is to read each source once and to
send its rows to their targets. It is not built.

A temporary program ran `RowChecker` on each table some minutes after its import. It had passed 3,417 of the 4,000 populated tables, with the largest and the
created and dropped ones, when the machines' time ended. `bench ring check` had run for 90 s by then, without a result.

`system_auth` has one replica on these rings, so backups warned of missing roles once a node was lost.

## Figures of the run on 24 nodes

One run of [these commands](../docs/benchmarks.md#large-rings) with continuous backup: 24 real nodes on 2-core machines, 16 random tokens, three replicas, 6.7 GB,
600 mixed writes of 4 KB a second, a schema change every 3 s, and a store capped at 60 MB/s. It was too short for a renewal of bases.

| Figure | Result | Goal at 120 nodes |
| --- | --- | --- |
| First backup, which left out one stalled node; then all bases | 109; 186 | |
| Backup, 21 runs | **2.7** (1.3–9.0) | 5 at most, **missed** by five |
| Its snapshot, barrier and upload | 1.4 (0.4–8.2), 0.26 (0.03–0.89), 0.30 (0.15–3.3) | |
| A machine destroyed at the request; the next nine backups | 7.4; 3.5 (1.6–9.1) | 15 |
| Highest age of the newest recovery point; without that machine | 36; 41 | 45; 60 |
| Peak memory of an agent, and of the manager | 653 and 1,008 MiB | 768 MiB, 2 GiB |
| `restore latest-point` into other tokens, from an uncapped store | 25 minutes, and 222 GiB downloaded for 7.1 GiB | 1.1 reads of each byte, **missed** |

That point was 29 s old when the ring was destroyed, and omits the counter table. The check covered 3,417 of the 4,000 populated
tables, and all of their 969,681 rows were right. The backups were not restored.
