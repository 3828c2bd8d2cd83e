# Restores lacked counter increments after a power loss

A [benchmark](continuous-measurements.md#power-loss-a-store-outage-and-a-full-disk) restored counters that lacked 1 and 76 acknowledged increments, and blamed Cassandra.
An independent review noted that the source had never been compared.

We compared them on three replicas, with version 0.2.0. One node led an increment of 100 counters at `ALL`, and was killed with an unsynced, compressed commit log,
which loses what a power loss would. After its restart it led another increment of 50 of them.

| Sum of the counters | |
| --- | --- |
| Acknowledged | 50,100 |
| The source, read at `ALL` | 50,096 |
| The restore | 50,096, and each counter equal to the source's |

So Cassandra itself loses them. `CounterMutation.updateWithCurrentValue` adds to the leader's own shard, which has lost a write, with a newer clock that wins on every replica.
Counter tables have no base, and a backup saves their snapshots. This was one run, and nothing in schemafence changed. `commitlog_sync: batch` or `group` syncs before the acknowledgment.
