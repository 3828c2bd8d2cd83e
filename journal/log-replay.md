# Restoring a base and a log

A table of a continuous backup is SSTables plus updates in the order of their arrival. The merge needs token order, each
target node reads at least three replicas of every write, and neither the worker's nor the agent's heap may depend on the
log's length. The target was to add at most 25% to a restore.

All figures come from throwaway tests on one 32-core machine with a load average of 30 to 55.

## Sort bytes, then decode

The first plan was to decode chunks of updates, write each as a `SpillFile`, and merge those. Every replica's copy of a write
would be decoded twice and encoded once before the merge. It was not built. An update starts with its key, and replicas log
identical bytes for a write, so `LogSorter` sorts the serialized updates of all replicas together and drops duplicates.
Each distinct update is decoded once. It keeps the index of its input, so a bad one still names its replica.

One million inserts of 324 bytes, one task, seconds of CPU on the task's thread, in two or three runs:

| Input | One replica | Three replicas | Three, wall time |
| --- | --- | --- | --- |
| The same rows as SSTables | 1.6 to 2.0 | 3.9 to 4.3 | 4.0 to 4.6 |
| Log, read and filtered only | 0.3 to 0.4 | | |
| Log, sorted with a comparator | 5.2 to 5.9 | 12.0 to 12.4 | 13.0 to 13.5 |
| Sorted as primitives first | 5.0 to 5.1 | 10.2 to 11.0 | 10.8 to 11.8 |
| And spilled by three other threads | 3.5 to 3.8 | 6.5 | 8.3 |

The first profile had only Java frames and blamed the sort, which gained little. With native frames, LZ4, its checksum and
`write` came first, so they moved off the task's thread.

A whole restore on three nodes, of a base with a million rows and 507 MB on each. Median and range of four runs, in seconds:

| Log on each node | Merge of three replicas | `--own-files` |
| --- | --- | --- |
| None | 26.1 (23.5 to 29.0) | 2.8 (2.1 to 3.2) |
| 26 MB | 28.2 (26.7 to 30.5) | 2.3 (1.6 to 3.0) |
| 114 MB, just below the size at which the base is renewed | 28.7 (24.0 to 31.1) | 3.2 (1.9 to 4.2) |

That is 10% and 15%, within the noise. This base is one slice, so the log's task hides beside it. **By calculation, a base in
eight slices on eight free cores, with the longest log, misses the target:** that log has an eighth of the rows at twice the
time for each, so it takes twice as long as a slice. The remedy is to divide the sorted updates by token and to write the parts
concurrently. It is not built.

## Many updates of one partition

Cassandra's row merge takes time in proportion to its number of inputs for each row, so `LogSource` merges versions as a
tree with a fan-in of 8. Beyond the memory limit it writes batches to `SpillFile`s, which it merges 8 at a time.
`LogMemoryTest` restores 800,000 updates of one key, over 200 MB, in a heap of 96 MiB. One row must still fit in memory.

## Disk space

With the log on, `TopologyRestoreIT` peaked at 158 MB for a table of 40 MB that was wholly in the log: 3.9 times, against a
limit of 1.5. The logs are read one after another, so duplicates met only in the last merge, beside its output.

| Option | Result |
| --- | --- |
| Read the logs in turns, so that duplicates meet in memory | Not built: replicas start at different bases and hold different ranges, so nothing bounds their distance |
| Keep a set of the updates' hashes | Not built: its memory grows with the log, and a collision loses a write |
| Sort one token range at a time | Not built: each range downloads the whole log |
| Delete temporary files in segments of 256 KiB as they are read | By calculation 3 times alone |
| Merge the files when they exceed 1.25 times the distinct updates | By calculation 2.25 times alone |
| **Both** | **1.24 times**: 50.2 MB for 40.4 MB |

The merges take time. Sorting three replicas of a million incompressible updates of 324 bytes took 5.1 and 5.8 s without them, and
**17.0 and 18.5 s** with them, at a load average of 25. So duplicates may also take half the size of the table's bases, whose own merge
needs no temporary files outside time windows. Three logs of up to 2/7 of their base then need no extra merge. Using all
free space for duplicates would be faster, but breaks the limit.

The bound is on distinct updates. A log of overwrites still exceeds 1.5 times its final size, because the sort decodes nothing. The
manager's check used only the final size, so such a restore would have failed while staging. Each agent now reports what its largest log task
needs beyond that task's output. Of more than 64 tables it examines the estimate's sample, which has every large one.

## Time windows

The windows came from the saved files' maximum timestamps, which a log lacks, so six days of logged rows shared one file.
Collecting timestamps first would decode each update twice. The merge now adds a window when it meets a row that is newer than all
saved files. Clients choose timestamps, so it adds at most 64. Both ends of a range deletion must reach one file, and they do:
a timestamp gets its window when it is first seen, or the set of windows is already final.

## Several data directories

Each data directory has its own task, which reads all of the log. Concurrent tasks share an extent only while both hold it. With four
directories, `TableLayoutIT` downloaded 212 and 291 MB in two runs, for 160 MB of log and a limit of 176. **This is not fixed**, and that test
renews its base. Retaining the extents until every task has read them would break the bound on disk space. One task for all directories
would too, unless it sorted on each disk; that needs a request with several output directories and reservations.

## Planning

A slice cannot seek in a log. So the logs of a sliced table get one task of their own for each data directory, which starts
first. SSTables of a base are still copied where they were before, because the log only adds files.

A table with over 2,048 entries is planned in parts, and each part reads the log. A part with only the logs was rejected: when
a replica is unreadable, one part is planned again from other replicas, and one node's log with another node's base lacks
the writes between the two bases. Filtering costs a tenth of converting, but the download is repeated.

Every run can list every table. Retaining the runs' indexes takes a gigabyte or more for 9,000 tables, 60 runs and 40 source
nodes, and reading them for each group of tables takes millions of requests (both calculated). `SavedLogs` reads each run
once and appends each file's description to a linked list in the agent's temporary file. The heap holds 8 bytes for each table
and node. At that size the file would take about 4 GB, in a dry run too; this was not measured.

## A negative minimum deletion time

The property test failed on its fourth seed: tombstones came back with the local deletion time 4294967294. `LogSource` then
took its minima from the updates' `EncodingStats`. Cassandra deserializes that minimum with an `int` addition, so one after
2038 is negative, and deltas from it overflow for deletions of today. The log now supplies no minima.

The headers of SSTables are read by the same code. So a restore without any log had this fault when one input's cells all expired
after 2038 and another input had a row, range or collection deletion. `PartitionMerge` now clamps the minimum. Four versions
of the regression test passed without the fix. It needs a header with collected statistics, and a deletion below the partition level,
because a partition's is not delta-encoded.
