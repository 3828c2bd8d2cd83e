# Reading each stored byte once: readers and targets

## The problem

Each node downloaded the saved replicas of its own ranges. With 16 random tokens it overlaps most saved nodes, and an extent or a log is read whole.
So a restore read each byte 31 times at 24 nodes, and did not get past planning at 120. For 400 TB at 60 Gbit/s that is eight days (calculated).

## Options

Calculated for 120 nodes, 9,000 tables and three replicas. Peer bytes are for each restored byte.

| Design | Store bytes, 40 GB; 400 TB | Requests, 40 GB | Peer bytes | Why not |
| --- | --- | --- | --- | --- |
| Direct reads | 66x; 13x | 17 M | 0 | The problem |
| **One reader for each saved node** | 1.0x | 30,000 | 2.6 | Chosen (b3cd21e7) |
| One merger for each batch of tables | 1.1x | 1.9 M | 0.9 | Raced below |
| Merge each range once, and copy the SSTables | 1.0x | 30,000 | 1.5 | An SSTable cannot span ranges: up to 432,000 on a node |
| Cassandra's streaming | 1.0x | 30,000 | 3 | Needs the table before the download, which `--replace` cannot give |
| Ranged reads for each token range | 63x; 11x | 16 M | 0.7 | Each piece of an SSTable costs a 16 MiB extent |

## The race

The merger is 61962151, with both measurements as tests; it handles no damage. Six real nodes with 16 tokens, MinIO, rows of 4 KB, a third of them in the log.
The designs ran alternately in the same processes, which were told that they have two cores. Proxies counted requests and bytes, planning included, and peer bytes include a node's own sixth.
CPU is that of all agents and workers, on a machine with a load of 50 to 110; the first round, which compiles, is left out. One table's rows were compared after each restore.

| Data | Design | Requests | From the store | From peers | CPU seconds in rounds 2 to 4 |
| --- | --- | --- | --- | --- | --- |
| 6 tables, 545 MB restored | Readers | 609 | 564 MB | 1,639 MB | 50, 42, 31 |
| | Merger | 2,403 | 566 MB | 546 MB | 34, 31, 28 |
| 48 tables, 23 MB restored | Readers | 572 to 578 | 36 MB | 69 MB | 22, 16, 13 |
| | Merger | 584 | 36 MB | 23 MB | 16, 11, 11 |

**At six nodes the merger wins** on peer bytes by 3 times, and on CPU by 10 to 30%. It always ran second, so the falling trend flatters it. We expected it to lose on small tables.
It did not, because they made one batch: a single merger read everything, and five agents built nothing.

It loses on requests, by 4 times, as soon as there are several batches. Every merger reads every saved node's manifest and runs, and its own pieces of each pack of the log, so none can read a pack whole.
That term grows with nodes times batches. Six nodes cannot show it; the 1.9 M requests at 120 nodes, and 130 M at 1,000, are calculated. One large table is also one agent's work unless it is sliced, and each slice reads extents and logs again.
Readers stay, because the store is the limit at the target size. If the network between nodes becomes the limit, at about four times the store's rate, give large tables to mergers.

For 23 MB, planning's search for expired rows reads half as much again. In `ShuffleRestoreIT`, from three nodes into four, the store sends 51.0 to 51.6 MB for 48.9 MB of values: 1.04 to 1.06 times.

## Many small tables

9,000 tables of 3 to 500 rows of 4 KB, 520 MB, which are four real tables under generated IDs and tokens. One agent read and another staged, both cold, with a profiler, on the loaded machine.

| CPU seconds | Agent | Of which compilers | Worker | Of which compilers |
| --- | --- | --- | --- | --- |
| Reader | 55 | 24 | 26 | 6 |
| Target, one saved node | 39 | 20 | 59 | 9 |
| Target, 66 saved nodes, 1,000 tables | 26 | 16 | 19 | 5 |

A node does both jobs, so about 180 s, less the compilation that they share, or 90 s on two cores. The target's threads that list and plan took 1 s for 66,000 pairs of table and saved node.
The largest item is writing and syncing the SSTables ([fragments](fragments.md)). 

The reader's profile showed three avoidable items: a stream for each small file, 1,920 cut tokens in each request, and intersections of equal ranges.
Removing them (57a30b1b) took the reader from 81 to 66 s in one run each. The unchanged target fell from 98 to 90 s with the machine's load, so the change's own gain is about 10%.

With the launcher's flags and no profiler, the reader's agent took 35 s and at most 419 MiB resident, and the target's 32 s and 617 MiB. One process with both roles was not measured.
In that run the target's worker took 83 s instead of 56, for an unknown reason.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Streaming fragments | One window of 5 MiB for each merge, filled in token order over all inputs | Treating fragments as extents, to reuse the read-ahead of each file: 66 inputs would hold 8 MiB each, and spill to disk. Downloading first: three more disk writes of each byte |
| Small tables | The inputs of up to 12 MiB of tasks in one call for each reader and MiB, and passed in the worker's request | A call for each fragment: 0.35 ms each |
| Listing | One answer for each batch and saved node, with the built ranges by index | A message for each table: 600,000 on each target |
| Address of a fragment | A random file ID, an offset and a length | An activation ID. A build is kept while its ranges suffice, so another manager costs no read |
| Slices | Only for space, and one build converts the log and memtable images for all of them | Slices above 1 GiB: 15 times the reads for a table of 5 GB (calculated) |
| A corrupt fragment | The target names the file, and the reader builds the batch again. The second time, the reader is reported | Retrying the read, which never ends if the reader's disk is at fault |
| Worker permits | Separate ones for readers and targets | One pool, which builds that wait for the store would hold |
| The port | `agent.port` + 1 | A constant 8482: an agent that already listens there would not start after the upgrade |

## What went wrong

- **One stale connection cost the whole gain.** After an agent's restart the next restore read directly, 4 times the bytes. The check of the peers made one call; a connection that had broken unnoticed is the likely cause. It now makes three (ddd8c6bc).
- **The rate limit lay above the pack cache**, so a reader pulled a node's whole log at full speed. A review found it. Packs are now paced below the cache (7abc92c5).
- **Slices read a memtable image once each**, 3.0 times in the test: only logs had been thought of as having no index.
- **A role copy without files** is a source in the schedule but unknown to the manifest's reader, which failed the restore (f40ba680).
- Adding a fault changed the campaign's draws, and it failed: a killed node has a gap until it is repaired, so a later `--replace` without another node is refused. That is documented, and the campaign now repairs (85b402c1).

## Not measured

No shuffle has been bound by the store's bandwidth. [A restore of many tables](restore-of-many-tables.md) has the run on 120 nodes.
