# A local cluster that starts cheaply

Every acceptance test starts real Cassandra nodes, and the suite must run on two cores, so CPU time per start decides how
many tests we can afford.

## Start-up cost

Three nodes without the plugin, until all are live and three are CMS members; then 20 `CREATE TABLE` statements. One run
per row on a shared 32-core machine (load average 5 to 15). CPU time is the sum over the nodes and is the figure to
compare. DDL times follow the shared disk: rows 3 to 5 differ in nothing that DDL uses, and range from 286 to 547 ms.

| Configuration | Wall, s | CPU, s | DDL, ms |
| --- | --- | --- | --- |
| 1. JVM defaults (G1, both compilers, 32 processors) | 24.0 | 122.0 | 605 |
| 2. Light profile: serial collector, first tier, 2 processors, no verification | 20.1 | 41.6 | 524 |
| 3. Row 2 with `skip_sync` and the batch commit log (tests and demo) | 18.6 | 41.0 | 375 |
| 4. Row 3 with bytecode verification | 20.5 | 44.1 | 547 |
| 5. Row 3 with the stock row overhead estimate | 20.9 | 47.4 | 286 |
| 6. Row 3 without flushes of system tables (`skipSchemaFlushes`) | 17.9 | 37.5 | 250 |

- The light profile saves two thirds of the CPU time. It would distort measurements, so `local up` does not use it.
- Gaps between log lines showed 2.3 to 2.9 s per node before "Estimated SkipListMemtable row overhead": Cassandra measures
  100,000 sample rows at each start. 2,000 suffice. The obvious property, `cassandra.memtable.row_overhead_size`, is wrong
  for this: `InMemoryTrie` reads the same property as its size limit in MB.
- Row 6 stays opt-in. It removes the flush that a schema change waits for, which is what promise 4 is tested against.
- Growing the CMS from one member to three idles three times for 1.8 s, because Paxos cleanup sleeps for
  `cas_contention_timeout`. Lowering that timeout was not tried: it also bounds log appends, which would then time out on
  a loaded machine. Tests that need no quorum use one member.
- Class data sharing was not built. An earlier spike gained 1.7 s per node with it, and the archive would have to be
  created and invalidated somewhere.

The batch commit log is there for the checker. With the periodic one, a killed node can lose writes that it has just
acknowledged, so "acknowledged at QUORUM" would no longer imply "held by a quorum at the request".

## Process control

- Cassandra's local JMX server binds 127.0.0.1, so clusters side by side would need a port allocator. The JVM's own JMX
  agent binds the node's address, and nodetool works through it.
- A recorded process is identified by its ID and its start time in `/proc`, so `local down` never signals a process that
  reuses the ID. A zombie counts as exited.
- A subnet is locked by a listening socket, not by a file, so a crashed test leaves no stale lock.
- Wrong guess: that an S3 server is ready when it answers an anonymous request with 403. S3Proxy answered 200, because it
  takes a world-readable directory as a public bucket. The bucket's directory is now private.

## Partitions without root

Packet filters and network namespaces need privileges. Between nodes, a test MBean adds filters to Cassandra's own
message sinks. That also gives faults that a packet filter cannot: a node that misses only log entries, or only
mutations. Between managers, agents and the store, a TCP proxy holds bytes and delivers them late, which produces the
"timed-out PUT lands later" case for free.

## Schema changes that failed without a fault

In the first campaign, DDL timed out for 24 s while only an agent was partitioned, which looked like a violation of
promise 4. It had begun two seconds before the backup. The nodes were dropping Paxos messages with a constant "cross-node
latency" of 8.4 s, and the workload's own record had a gap of 9.6 s just before: the virtual machine had been suspended
and its wall clock had stepped. Cassandra dates internode messages by the wall clock. `internode_timeout: false` makes it
use the receiver's clock only.
