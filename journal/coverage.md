# Coverage

## Quorum by default

A write at `QUORUM` is on `floor(RF / 2) + 1` replicas, so any `ceil(RF / 2)` saved replicas include one that has it.
`CoverageCheckTest` checks the formula against an enumeration of all write quorums. Requiring every replica would let one
dead node out of 120 cost every backup until it is replaced, so `require_all_replicas` is off.

## Placements without intervals

The plugin sends each distinct placement once, with its first epoch and its keyspaces, so 300 keyspaces with one
replication cost one ring. That loses when a placement ended for a keyspace. A node therefore counts for a range only if
it is a replica in every placement that began at or before its snapshot epoch. This is stricter than the design's
"throughout its snapshot" in one case: a node that gained the range between the request and its snapshot does not count.

A node that lags behind the whole history, or whose snapshot precedes a new keyspace, is held to the first placement.
Without that rule a `CREATE KEYSPACE` during a backup would make it incomplete.

## On real Cassandra

`TopologyChangeIT`, RF 3, one token per node:

| Change | Result |
| --- | --- |
| Bootstrap, move, replacement, CMS reconfiguration, with backups back to back | Every backup was restorable. One per observed epoch was restored into another cluster; each had exactly its rows |
| Decommission between the snapshots and the barrier | `restorable` with `quorum`: the nodes that gained ranges do not count for them |
| RF 1 to 3 between the snapshots and the barrier | `incomplete`, naming that keyspace only |

The last backup does hold every row, since its one old replica was saved. We keep the strict rule: the history does not
say which placement acknowledged a write, and a schedule retries after 5 s.

## Tables

A corrupt SSTable removes its node from that table's coverage only; two intact replicas keep the backup restorable with
`quorum`. A table that a restore is filling is marked but does not change the status. Otherwise a 12-hour restore of one
table would leave the whole cluster without a restorable backup for 12 hours.
