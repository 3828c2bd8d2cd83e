# Creating 9,000 tables on 120 nodes

## Problem

With [bulk entries](bulk-schema-creation.md), two nodes created 9,000 tables in about 110 s. A ring of 120 nodes with two cores each took 299 s, and 49 s more to remove the marks.
Every node does the same work, so something grew with the number of nodes.

Wrong guess: that each batch waits for all nodes. The manager waits only after a batch that needed a second round. Cassandra's source and a profile of three nodes showed the cause in the committing node.

All figures below are from benchmark nodes (Serial collector, C1, no table MBeans) on a 32-core machine with a load average of 35 to 105, one run each. CPU seconds come from async-profiler.

| Cost in 0.3.0, for eight batches and the marks | Seconds of CPU | At 120 nodes, calculated |
| --- | --- | --- |
| Cassandra sizes and serializes the whole metadata for each node that it sends an entry to | 2.1 for each node, and about 0.5 for the sizes | 300 s on one node |
| A node that waits for an epoch fetches it from a CMS member, although the entry is already in its buffer. The member deserializes and serializes it | 6.4 for each node | 760 s on three nodes |
| The entry is sent only after the committing node has applied it | The others end one batch later | 10 to 20 s, twice |
| The next Paxos insert needs members that are still applying the last entry | With two members, most inserts timed out twice: 6 s each | |
| Each catch-up of the coordinator deserializes its last entry | 2.7 | |

The first two rows would keep three members with two cores busy for about as long as the run took. The messages also exceed Cassandra's default send queue of 512 MiB at about 50 nodes, and the rest are dropped.

## Changes

| Change (e48157f0, unless stated) | Own gain |
| --- | --- |
| The plugin makes the Paxos insert itself, and sends the entry before it applies it | The other node has each entry 1 to 2.5 s after the committing one, where it took 7 to 27 s |
| The entry is serialized once. Each message gets a serializer that copies those bytes, and the sends are paced to a quarter of the queue | Sending threads: 2.2 s for one node before; the 0.8 s that remain also serve fetches and Paxos |
| `LogCatchUp` does not fetch an entry that is in the buffer | Serving fetches: 4.3 s for one node before, 1.8 s after. What remains is Cassandra's own fetch after gossip, which goes to any peer |
| Four batches instead of eight | 3.5 instead of 5.5 copies of the whole metadata for each node, calculated |
| A catch-up first asks a quorum whether a later entry exists | The 2.7 s above |
| Validation runs on all CMS members | Planning took 5.4 s instead of 8.6 s with two members, together with other changes to it |

An insert can time out and still take effect. The plugin then reads that epoch at `QUORUM` and compares the entry's ID, which has 32 random bits. A `SERIAL` read was rejected, because it makes
[other clients' statements commit twice](schema-barrier.md). No run had more than three nodes, so the gain at 120 is calculated.

| Two nodes, both CMS members, 4.5 GB of heap | 0.3.0 | Now |
| --- | --- | --- |
| Whole restore | 156 s | 90 s |
| Creating the tables | 122 s | 64 s |
| Removing the marks | 17 s | 9 s |
| Log follower; garbage collection, on each node | 40 s; 26 s | 40 s; 23 s |
| The plugin's calls on the committing node | 32 s | 20 s |

Creation is now at its limit, the sum of the fourth row: one thread constructs the tables, and the collector stops it. With `-Xms` equal to the heap and `-XX:MaxTenuringThreshold=1`,
collection took 12.5 s, and the three phases 73 s.

## The manager passes large entries on

At ddbf965f, 120 nodes with two cores each committed the four batches at 45, 83, 133 and 161 s of a restore of 241 s. The committing node sent 5.6 GB, of which about 4.7 GB were these entries, at 35 to 50 MB/s.
So the sends took about 118 s, and each batch waited for the last one's. We had rejected a relay as the step for 1,000 nodes, after runs on loopback, where sending costs nearly nothing.

An entry above 256 KiB now goes directly only to the CMS members. The committing node returns it compressed, and the manager passes it to each other agent, whose plugin appends it as Cassandra's
replication does. A node that misses it fetches it, as before.

The cost is an RPC with which a manager appends to a node's metadata log. The plugin checks the cluster's metadata identifier and Deflate's checksum, but cannot prove that the entry was committed.

## Options that were not built

| Option | Why not |
| --- | --- |
| One entry for all tables | It saves 1.5 more copies. But nothing overlaps its parsing or the import, and a stock node would apply no other entry for three minutes |
| Nodes relay the entry in a tree | The only hook before an entry is applied is a filter meant for tests, and a node without the plugin would end its subtree |
| Reusing the validation's drafts | It saves 7 s on the committing node, of which all but the first batch's overlap the log follower. The plugin would keep drafts between calls, for a plan that may never run |
| Removing the marks batch by batch | Each further entry is another copy for every node |

## Stock metrics

The benchmark's nodes register no table MBeans and no meter rates. One node with stock metrics, G1, C2, four processors and 10 GB of heap:

| | 0.3.0 | Now |
| --- | --- | --- |
| Whole restore, at a load average of about 55 | 179 s | 176 s |
| The same at 110 | Not run | 202 s |
| Creating the tables; removing the marks | 158 s; 8 s | 159 s; 7 s |
| CPU of the log follower; of the collector | 91 s; 69 s | 85 s; 59 s |
| Heap in use afterwards | 4.2 GiB | 4.1 GiB |

A single node gains nothing, as expected. `TableMetrics` is 82% of the follower, and half of that is the copy of the list of all meters for each new one. That list is a `static final`
field, which the plugin does not replace in a production node.

While a node applies a batch, it applies no other entry, so another client's schema change waits 45 to 60 s on such nodes. That was half as long with eight batches. Bulk entries are used
only while the cluster has no other user table, and the first such table ends them.
