# A plugin inside the Cassandra process

## Problem

`nodetool snapshot` cannot keep the promises. An earlier spike measured this:

| Defect | Evidence |
| --- | --- |
| It omits a table that fails, and exits with 0 | A regular file in place of the table's `snapshots` directory |
| It omits a memtable that is already being flushed | The last 20 MB missing in 5 of 5 runs; with stock tools only, 0 of 150 MB saved in 4 of 5 |
| Its cost follows the number of tables | 4.4 s for 9,000 unchanged tables, and 4.4 s more to clear it |
| It records no epoch | |

`MemtableRestoreIT` reproduces the first two with stock `nodetool`, and then restores our backup of the same state. The
second is a race, which the test makes deterministic: a named pipe in place of the next SSTable's digest file blocks the
flush for as long as needed.

## Decisions

**References instead of hard links.** In the same spike, referencing the SSTables of 9,000 tables took 0.055 s, and
linking them 2.3 s. A reference also cannot outlive the process, so a crash leaves nothing that fills a disk. The cost is
that a node restart ends the snapshot. A lease ends it when the agent disappears.

**Handles instead of descriptions.** A node can have 720,000 files, and their descriptions do not belong in the node's
heap. A snapshot returns one integer for each SSTable or memtable image, which stays the same until Cassandra replaces
the reader, its statistics object or its set of components. The agent asks only about handles that it does not know,
2,048 at a time. An SSTable with SAI components always gets a new handle, because an index that is dropped and created
again has the same file names and leaves no trace in the reader.

**Length-delimited messages on a Unix socket instead of gRPC.** gRPC would add a second Netty and its threads to the
database. One connection for each call needs no multiplexing, no reconnection logic and no request IDs. A new socket's
mode follows the umask, so it is bound in a private directory, restricted, and then renamed.

**A class loader of its own.** The spike found that attaching a newer jar with the same class names silently runs the old
code. Only the two classes of `plugin.loader` run from the system class loader. They read the rest from unlinked copies
of the jars, so that a package upgrade can overwrite the installed ones while the node runs.

**No Cassandra class before gossip runs.** With `-javaagent` the plugin starts before Cassandra's `main`. Asking
`StorageService` whether the node has started would run static initializers on the wrong thread, before the configuration
is loaded. The plugin waits for the `GossipTasks` thread instead, which a normal start creates after commit log replay.

**The node is found by its listening socket.** A process name is ambiguous when a host runs several nodes. The agent looks
up the configured address and storage port in `/proc/net/tcp`, and finds the process that owns that socket. A wildcard
address is refused. The attach API sends `SIGQUIT`, which ends a process that is not a JVM, so the process must also have
Cassandra's jar open.

**Placement history comes from a log listener.** The alternative was to replay the local log from a metadata snapshot for
each backup; the spike measured 250 ms to deserialize one at 9,000 tables. The listener converts placements only when
they change, and keeps at most 8 MiB of them.

## A suspected descriptor leak

In the `many-tables` benchmark, the node's open descriptors rose from 9,251 to 13,800 at a constant 4,700 SSTables, which
looked like unreleased references. It is Cassandra's behavior: a flushed SSTable holds two descriptors, and a compacted
one three, because it opens `Index.db` twice. With 100 SSTables the count went from 200 to 300 after the first compaction
and stayed there for three more rounds, both without the plugin and with a snapshot in each round.
