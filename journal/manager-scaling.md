# The manager's own time

All figures here are from a 32-core machine with a load average of 30 to 60, so only large differences mean anything.

## Against the number of nodes

`ManagerTest` with `-Dschemafence.agents=N -Dschemafence.tables=9000`: the real manager, gRPC and mutual TLS, against agent
services in the same JVM that answer at once. 16 tokens per node, a directory repository in memory-backed storage, no
Cassandra. The times include the agents' side of every call, and were taken without the warm-up below.

| Agents | Second backup | Tenth to twelfth backup |
| --- | --- | --- |
| 10 | 203 ms | 83 to 109 ms |
| 120 | 655 ms | 116 to 175 ms |
| 1,000 | 1,606 ms | 471 to 557 ms |

That is about 0.4 ms per node, for six calls and one manifest read. In a profile at 1,000 agents, gRPC's network threads
had by far the most samples, and the busiest frame of our own was the one that starts a call. The loop's conditions scan
every node, which looked quadratic. They run once per batch of answers, and were not among the profile's top frames.

Three choices keep nodes times tables out of the manager: agents check their own headers, truncation records are sent
only when their digest changes, and keyspaces with the same placements are evaluated once. The schema crosses the network
as a delta from the last capture, and is stored as one delta over a shared base.

Left: the state read before the snapshot could travel in the snapshot's answer, which would save one call of six.

## Against the number of tables

Two real nodes, 9,000 tables, writes and a schema change every 3 s, a directory repository; 13 incremental backups:

| Step | Range |
| --- | --- |
| Barrier and capture, as a delta | 26 to 57 ms |
| Storing the schema, as a delta | 6 to 18 ms; 437 ms for the whole schema in the first backup |
| Root manifest and commit record | 5 to 11 ms |
| Snapshot, which is the nodes' time | 172 to 4,567 ms, median 217 ms |

The first two overlap with the uploads, so we stopped here.

## Warm-up

A backup runs once an hour, so its code is rarely warm. The first backup after a start took about six times as long as the
second. The largest part was the barrier step, where the plugin converts the whole schema for the first time.

The manager now runs the procedure at its start, against a repository in memory, with real barrier and capture calls and
no snapshot. One empty node, all processes restarted, time of the REST call, two alternating runs each:

| Warm-up runs | First backup | Sixth backup |
| --- | --- | --- |
| 0 | 1,136 and 1,239 ms | 123 and 166 ms |
| 1 | 504 and 675 ms | 139 and 151 ms |
| 20 | 554 and 673 ms | 228 and 191 ms |

We expected 20 runs to help through compilation, and could not measure that. It runs twice, so that the incremental path
is loaded too.
