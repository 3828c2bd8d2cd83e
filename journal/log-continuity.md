# The log across restarts

Each plugin load started a new log, so a rolling restart or an upgrade cost every node new bases: up to 3.3 TB a node at the
target size. [continuity.md](../docs/continuity.md) describes the result. The byte counts below were later [replaced](javaagent.md), and the log now [outlasts a crash](crash-continuity.md) too.

Saving the plugin's state at a drain is easy. The problem is the time until the next plugin listens. Cassandra starts
compactions before any plugin can be active, an attached plugin comes seconds or hours late, and each `DROP TABLE` flushes all
memtables and deletes all segments.

| Option | Verdict |
| --- | --- |
| Continue only if the live SSTables equal the sealed ones | Rejected. The drain's flush makes compactions due: with 300 tables, 90 to 145 had ended before the plugin had resumed |
| Require `-javaagent`, and listen before the tables open | Attaching is the default, and a replaced plugin has the same problem |
| The agent links segments | It can be down, and it sees no SSTable events |
| Convert the unread segments at shutdown | Delays the shutdown by up to `commitlog_total_space` of reading, and writes an encrypted log in plaintext |
| Seal periodically, to survive a crash too | After a power loss, no segment has a provable end |
| Seal at a drain or a replacement, and account for the unobserved time for each table (chosen) | One procedure for both ways of loading, for upgrades, and for any number of processes without a plugin |

## Why nothing is missing

**Writes.** Cassandra deletes a segment only after all of its writes are in live SSTables. So the plugin first links every
active segment, consecutive or not, and then lists the SSTables. A write since the seal is in one of the two. An SSTable whose
commit log interval ends after those of all sealed ones, and not before the seal's segment, is a flush, and [joins the base](added-sstables.md). A replay ends in a
flush, so it needs no rule of its own. My first plan, to prove that no segment ID was skipped, would have failed at each drop.

**Other changes of files.** `system.compaction_history` has no file names, but exact byte counts. Outputs that are no longer live
were read again, so inputs minus those must equal the sealed files that are gone. An import, a deletion or a scrub breaks the
equation, also after a compaction has hidden it. Only equal sizes could balance it, so a compaction's output must also be newer
than the process. Truncation has its record. An SSTable is live before its notification arrives, so the seal omits those that
the generation has not seen; they are then unexplained.

**Schema.** Two definitions do not show that `durable_writes` was off in between, or that a table was created again with its
ID. The seal holds the cluster metadata, and the next plugin executes the local log's entries on it for the ordinary listeners.
That takes a second copy of the schema on the heap meanwhile, and is skipped if the schema has not changed. The entries are read in pages,
because a seal can be months old.

**Rollback.** A disk image with a seal can be resumed twice, and both continuations use the same positions. Three checks
separate them: the first read must not pass the sealed end, a base names the plugin instance that pinned it, and a cut within
positions that the agent has already read calls the plugin anyway. If the agent's state is rolled back too, the log keeps its ID.
Each manifest is still right, but a point-in-time restore must not join two manifests' runs by log ID alone. It must also
refuse times without marks, since flushed writes of that period may be absent from the log.

## Measurements

A temporary harness: two nodes with attached plugins and one replica, 300 small tables with STCS, LCS and UCS, one writer, and
flushes that left a third or more of them due for compaction. Three runs, on a machine with a load of 40 to 60 on 32 cores.

| Event | Compactions until the plugin had resumed | Tables that lost their base, of 299 | Time to resume |
| --- | --- | --- | --- |
| Restart with the agent up, and a drop meanwhile | 92, 90, 145 | 0, 0, 2 | 1.8 and 2.2 s in the first and third run |
| Restart with 230 schema changes meanwhile, and the agent over 5 s late | 128, 141, 162 | 2, 3, 1 | 4.0 and 4.3 s |
| Plugin replaced during four consecutive flushes of all tables | 74, 69, 89 | 10, 13, 14 | 1.9 and 1.6 s |

A seal took 43 to 176 ms and 22 KB. Three restored tables were equal to the node's in each run. 9,000 tables were not measured.

I blamed the last row on retries, which listed the SSTables again. The third run checks the first list twice, and before the
epochs: no gain. A fourth logged the byte counts, and all 13 tables had been flushed **and** compacted in the 0.8 s between the
two plugins. Cassandra records only the uncompressed size of a flush, so the equation cannot hold. Accepting any excess input
would let a flush hide a deleted file, so those tables still take a new base.

With the checks disabled, `ContinuousRestartIT` fails for each of the seven changed tables that it had then.

## What failed

The first resumption crashed Cassandra's JVM. `ByteString.asReadOnlyByteBuffer()` has no accessible array, and Cassandra's
`FastByteOperations` reads such a buffer as native memory. Pass it arrays.

A flush was at first any SSTable that was newer than all sealed ones. After a deletion and `nodetool forcecompact` had left a table
without files, the node's own earlier snapshot passed for one when it was copied back offline. It joined the base, the stored tombstones
hid its rows, and the restored table was empty. The rule for imports, which compares timestamps, would reject the flushes of read repairs
too. So the seal now has the commit log's segment, except for a table that is being flushed.
