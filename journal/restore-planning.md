# Planning a restore of 120 nodes

## The problem

On 120 nodes with 9,000 tables, `restore --dry-run` had not ended after five minutes, at 2,500 store requests a second. Each target
estimated its own restore from every saved node that it overlaps: 66 with 16 random tokens, and 92 on 1,000 nodes. That is 7,920 reads
of a node's manifest and runs, each of about 53 requests, one saved node after the other.

The command gave up after 120 s and sent its request again. Each request started another plan, none was ever stopped, and the next
restore waited behind them until the agents were restarted.

## One description of each saved node (ce996a69)

| Option | Reads of a manifest, 120 nodes | Why not |
| --- | --- | --- |
| Each target reads its sources concurrently | 7,920 | The store limits it: 420,000 requests (calculated) |
| The manager reads them all | 120 | One process would index every run of 1,000 nodes, and it has no worker for expired rows |
| Only the root manifest's `total_bytes` | 0 | It has no size for each table, which a selection and the batches need |
| **One agent describes each saved node** | 120 | |

The calls run on the manager's event loop while Cassandra validates the statements. A target's size then follows from its ranges: each
token weighs the mean of its saved replicas' bytes per token. That loses the bounds of single SSTables, so a table that is one huge
partition is spread over its saved nodes' ranges. Staging still stops at the disk's floor.

A request carries a whole definition only for the tables in which that agent looks for expired rows, and 20 bytes for the others.
Whole definitions would be 7.6 MB for each saved node.

The trial merge ran on every node. Three nodes now merge a sample of their widest range, which few saved nodes overlap. A trial on one
saved replica was rejected by reading: the planner copies such files, so it would measure no overwrites. `RestoreEstimateIT` passes with
its limit of 20% unchanged.

**A wrong guess:** that the search for expired rows is free. On every saved node it made a restore of 40 MB read 1.125 times its bytes,
because a probe reads a log's whole first extent. It now uses three replicas.

## The manager's own work

CPU time of one thread in a new JVM, on a loaded machine; one run each. The rings have 16 random tokens and three replicas. The
9,000 definitions are copies of a fixture's, and the sizes follow Zipf's law, with 3 TB a node.

| | 120 nodes | 1,000 nodes |
| --- | --- | --- |
| Adding up descriptions, loads, batches and readers | 0.5 s | 1.5 s |
| Encoding each node's plan, with gzip for each call | 4.7 s | 40.7 s |
| The same, with the definitions compressed once (3468aa70) | 0.4 s | 1.3 s |
| Live heap after both | 25 MiB | 45 MiB |

gRPC compresses on the calling thread, which is the event loop that also creates the schema. So the second row delayed every step.

## An operation that a client follows

| Option | Why not |
| --- | --- |
| A longer timeout | Any limit is too short for some store, and a lost connection still starts a second plan |
| A catalog record before the checks | A dry run and a read-only restore must write nothing, and a refusal would leave an entry |
| Stop when the connection closes | The server learns of that only when it writes, and a proxy hides it |
| **The client repeats its request, and joins the running checks** | |

Checks that nobody has asked for in 15 s are interrupted. Their gRPC context is cancelled, which interrupts the handlers on the agents.
A request without `plan_wait_ms` blocks as before, and one without an ID joins the checks of an equal request.

**A wrong guess:** that an open request proves a live client. In the acceptance test the command was killed, its last poll stayed open
for two seconds, the checks ended in that time, and a restore started whose ID nobody had seen. Now only a request that arrives after the
checks starts it (c79c421c), at the cost of one round trip.

The loop that repeats the request lies inside the client's count of managers. Outside it, two managers that each fail after a while would
be asked in turn for ever.

## A second reader of every manifest

Reading the code after the first landing showed that one agent still read the saved grants from every run of every saved node, one node
after the other, under a timeout of a minute. `system_auth` is in the log like any table, and with virtual nodes every node owns some of it.
At 50 runs a node that is 6,000 requests on eight threads, 15 s at 20 ms each, and over the timeout at 1,000 nodes (calculated).

Dividing the ring among agents was rejected: a contiguous 1/120 of it overlaps about 18 saved nodes. Instead each description names the
runs that hold the two tables, from the pass that it makes anyway. The agent then skips the nodes that have nothing, and all other runs. A node
with damage gets no location, so it is read in full and the damage is found again.

**It broke a test:** a restore of the schema alone now needed descriptions, and one agent with an outdated key refused it. A saved node
is now described by the next agent, until all have refused.
