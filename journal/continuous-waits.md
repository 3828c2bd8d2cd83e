# What a continuous backup waits for

## Problem

The waits were sized for a backup of 80 s, beside which 10 s for a silent node is little. A cut takes about a second, so
each wait becomes the worst case. The longest is not a timeout at all: a restarted node has no bases, takes a plain
snapshot, answers every probe, and was waited for until its upload ended.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| How short | A new setting; a constant; a fraction of `unreachable_node_timeout` | A fifth, so 2 s. Whoever has raised that setting has slow nodes, and keeps the effect |
| How to tell a slow node from one after a gap | Its pending bytes; its time against the other nodes'; a flag from its agent | The flag. Pending bytes are unknown during the snapshot, which alone can take 20 s, and a comparison would drop a healthy node with a large counter table from every backup |
| A node that can keep no log, for lack of space or with an older plugin | Catching up; an ordinary slow node | A slow node. At first it had the flag for ever, and every backup on a live cluster omitted it |
| When most nodes are catching up, as after turning the log on | Stop at a quorum; wait for all | Wait. Coverage needs them anyway, and the last one is then nearly done |
| A pause of the collector | | Probes go out every 250 ms instead of every second, so a node is left out after a pause of 1.75 s instead of 1 s |
| The barrier's timeout | From its start; from the request | From the request, less a tenth for the nodes' own schemas and the commit. It keeps at least a quarter, or one failed try after slow snapshots would give `data_only` |

A node that coverage needs is waited for as before, so none of this can change a status from `restorable`, except the
shorter barrier. The 8 s for the roles of a missing node stay: with the 2 s they fit the goal of 15 s, and a shorter
wait would lose roles on a busy node. `FaultCostTest` checks each rule on simulated time.

The first version broke that claim. A node that misses the read of its truncation records loses its attempt, and at that
step coverage is not known yet. With one node down and another that answered in 5 s, all six attempts were discarded after 2 s, and
the backup was `incomplete`. The full timeout for that read would cost 10 s whenever a node stops just after its snapshot.
So the first attempt gets 2 s, and the later ones 10 s; a silent node has no later snapshot.

## After a restart

After a node's power loss, five backups omitted it and still took 15.9, 5.7, 7.3, 3.6 and 3.9 s. That ring's logs were gone, so we killed one of
three local nodes under inserts, increments and lightweight transactions. A plain kill did not reproduce it: 2.2 to 2.6 s. It did once the node had
also missed 15 s of Paxos commits.

| Manager | First three backups after the restart |
| --- | --- |
| Before | 4.5, 3.5 and 2.3 s, each with "repeats its snapshots, because they preceded the transaction barrier" |
| After | 2.6, 2.3 and 2.2 s |

The transaction barrier waited, up to its timeout of 30 s, for every node that had a snapshot. A restarted node has many proposals to finish, and
stayed slow for several backups. All snapshots were then repeated, and only then was the node omitted. The limit of 2 s now covers that wait. A
snapshot without its node's answer is left out of the round, and if coverage then fails, the next round waits for it. Reading the loop showed a second cost: a
catching-up node's snapshot that ended after the 2 s began another barrier, manifests and copy of its roles, although the outcome was final.

That these two explain all of the 15.9 s is inferred. Up to 8 s for the roles of a busy node remain.
