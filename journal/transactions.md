# Accord and lightweight transactions

## Problem

Coverage assumes that an acknowledged write is in the tables of a quorum. Two kinds of write are not.

- Accord acknowledges before replicas apply. Version 0.1.0 therefore called every backup with an Accord table `incomplete`.
- A lightweight transaction that commits at `ANY` can be in `system.paxos` only. With the commit messages dropped and the
  coordinator's agent down, version 0.1.0 restored 0 of 30 acknowledged rows from a `restorable` backup.

## Design

Each node first has a quorum apply the transactions of its ranges. They are then ordinary quorum writes, and coverage
needs no new rule. A node that fails does not count for that table.

| Option | Result |
| --- | --- |
| Save accepted Paxos proposals with the snapshot | Not built. A proposal that a minority accepted may never be decided, so a restore could return a row that was never written |
| Each node finishes its transactions inside its own snapshot | Not built, although it was the first plan. The quorum that commits need not include that node, and another of its nodes may have taken its snapshot already |
| All nodes finish, and then all take their snapshots | Chosen. If that takes over 1 s, snapshots and uploads start anyway, and the snapshots are repeated. Other tables' uploads never wait, and the commit waits until the timeout at most |

A cluster without Accord and without Paxos state makes no extra call.

## Accord

| Assumption | Source opened |
| --- | --- |
| A quorum's highest conflict is at or after every acknowledged transaction | `CoordinateMaxConflict`, `CommandStore.updateMaxConflicts` |
| A sync at `Quorum` succeeds only for sync points from that bound on, once a quorum of each shard has applied them. Repair makes the same two calls | `DurabilityRequest.report`, `DurabilityTracker`, `WaitUntilApplied`, `AccordRepair` |
| The other replicas learn of it | `ExecuteSyncPoint.update`, `SetShardDurable` |
| During a migration, `AccordService.intersecting` keeps only the ranges that have begun to migrate. Toward Paxos those are the wrong ones, so we sync all ranges | `AccordService.sliceToAccord` |

A sync point rejects older transactions that are still arriving, so Accord holds it back for 5 s. Calling
`CoordinateSyncPoint` directly would avoid that wait, but could fail clients' requests.

Backup durations in `AccordIT`, three nodes under conditional inserts, one run each on a shared machine:

| Who runs the sync points of a range | One node down | All up, four tables | Two replicas lag |
| --- | --- | --- | --- |
| Every replica, at once (ce5fd0f) | 6.1 s | 15.4 s | 19.3 s |
| The first replica. The others wait to hear of it, and run their own after 8 and 16 s (38f928d) | 13.7 s | 22.0 s | 24.7 s |
| Every replica, in turn: the first at once, the others 1 s apart after it. Chosen | 6.6 s | 7.4 s | 11.3 s |

In the first version, the three replicas' sync points rejected each other, and Accord retries after 10 s, then 20 s.
We expected the second to save two thirds of the work, but the logs showed the other replicas running their own sync
points anyway. The machine's load was about four times as high in that run, and we did not find out why they had not heard.

No ring of more than three nodes was measured. Accord splits each range into eight sync points and logs each, so a node
with 16 tokens and three replicas runs about 400 for each table. The timeout of 3 s for each table is an estimate.

## Paxos

Each node now [commits only on itself](paxos-repair-races-with-truncation.md), with two phases of `PaxosRepair`. The rest of this entry describes the first design, which ran that whole repair.

`PaxosRepair` finishes one key for both variants, and takes `SERIAL` or `LOCAL_SERIAL` from the ballot. We guessed that
Paxos v2 acknowledges a commit at `ANY` at once, as v1 does. It waits for one replica, so it loses rows only when that
replica is not saved.

Cassandra's `PaxosCleanupLocalCoordinator` is not used. For each table it copies that table's keys from the `system.paxos`
memtables to the heap, committed or not. We scan the memtables once, and keep only proposals that write rows.

## A repair of one key that does not end

One run of `PaxosCommitIT` on an overloaded machine (f6c71db) gave `incomplete`: one node had 13 of 30 proposals left after
20 s, while the other node, which repaired the same keys at the same time, had finished all. No node logged an error. The
other node's commits would have ended each remaining wait at once, so we infer that one repair never completed. We did not
find out why, and could not reproduce it. A guess, that the local replica's answer arrives before the repair has entered
the state that expects it, was wrong: Cassandra runs the local step on another thread, which waits for the repair's monitor.

A repair is cancelled when one step has taken 5 s. The proposal is then checked again, and repaired again with twice that
timeout unless it has been committed. With Cassandra's default `write_request_timeout` of 2 s, a working step ends sooner.
The first fix (106cd5e) limited the whole repair to 5 s, so one with four slow round trips could be restarted forever.
