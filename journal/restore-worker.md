# Decoding outside Cassandra

## The problem

The merge ran in the node's heap. `UnreadableReplicaIT` shows two inputs that each ended a node of `632743b` with a 512 MB
heap: one partition whose 40 rows of 12 MB lie in 40 SSTables, and one flipped bit in a chunk offset. A lost pack, segment
or manifest of one replica failed the restore although two others were intact.

## Options

| Option | Outcome |
| --- | --- |
| Bound each allocation inside the node | Not built. Cassandra's decoders allocate by lengths that they read, so no list of checks is complete |
| A process for each task | Not built. A start takes 1.2 to 1.4 s on a busy machine, and 9,000 tables have thousands of tasks |
| **One process for each agent, eight tasks at once** | When it exits, each of its tasks runs again alone, which finds the one at fault |

A larger heap alone does not restore the wide partition: 120 inputs hold 1.44 GB of rows at once. The repeated task
merges in passes through temporary files. We do not start that way, because the only known bound on a row is its
partition's size, and ordinary wide partitions would pay for extra passes. The worker peaked at 1,465 MiB resident in that test.

## Skipping a replica

Skipping only the unreadable file would be wrong: it may hold the only tombstone of a row in the node's other files. So
the whole node is skipped for that table, in the ranges that the task read from the file, if the recorded quorums hold
without it. The same applies to a node from which the backup left out a corrupt file. Slices are computed before
skipping, so the other tasks keep their names and their results are reused.

## Copies

A copied SSTable used to be imported unread. Indexes, summaries and Bloom filters have no checksum, so the worker now
reads the file, checks every index entry, and rebuilds the other two. A merge uses an index only to land at or before a
token, and checks the key there. `SstableBuilderTest` flips 320 seeded bits in eight components; none gives a wrong row.

## Memory of the agent

Extent lists go to an unlinked file, a table with over 2,048 entries is planned by token range, and tasks are computed as
they start. For generated manifests of 3 x 3.2 TB, planning held 2.0 MB with 4 files a node and 2.7 MB with 19,200.

## The cost

Single runs of `bench large-files --megabytes 1500` and `bench restore --tables 9000`, from a directory, on a 32-core
machine with a load of 70 to 115. They show direction only. `7437388` also has a new procedure in the manager.

| Restore | `632743b` | `7437388` |
| --- | --- | --- |
| 1.5 GB in large files | 5.5 s | 8.1 s |
| 9,000 tables | 75 s | 85 s |
| One table, into a new cluster | 2.8 s | 5.0 s |
| One table, again | 1.6 s | 1.8 s |

**It is slower.** The first restore after two idle minutes waits for a cold JVM, and copies are read twice. With the worker
counted, the agent's CPU time for the large files was 12.5 s at `b2ae42f`, against 3.9 s. Not tried: a class data archive for the worker,
and verifying a copy while it downloads. A worker that never exits would take memory from every node all year.

The plan of many tables also waited for the worker to look for TTLs in each. Without that, 1,000 tables took 19.7 s against
22.3 s at `632743b`, in one run of each, side by side on the same busy machine.
