# Cleanup, rewrites and repairs keep the bases

## Problem

`nodetool cleanup`, `upgradesstables`, `relocatesstables` and `garbagecollect` each started a generation, so a node uploaded every rewritten file. A repair or a bootstrap streams old rows,
which counted as writes that a [purged tombstone](purged-tombstone-hides-write.md) could hide. That discarded the bases of every purging table on all nodes.

## Cleanup

The last three operations change no read, and are compactions now. A cleanup removes rows that the base keeps. They are harmful once the node has their ranges again: meanwhile, the
other replicas can have deleted them and purged the tombstones.

**A wrong guess.** The plan had a flag on the base, range filters for `--own-files` and `download`, and a format version so that 0.3.0 would refuse such a base. `TaskPlanner` does plan a plain copy of such a
file. But the worker refuses to copy a file with a row outside the saved node's ranges, and merges it instead, in 0.3.0 too. So nothing stored has changed.

That filter uses the ranges that the node had at any epoch up to the barrier, which follows the cut. An `ALTER KEYSPACE` between the two gives the node a range that its plugin has not seen.

| Option | Verdict |
| --- | --- |
| Leave the ranges that a node gained after its cut out of its ownership | Coverage counts it for them, so an error here loses rows |
| Repeat the cut | A node that lags behind the epoch answers the same again |
| Report the cleanup like a purge, and discard that base if a keyspace has moved since the node's epoch (chosen) | Uses the existing messages and retry. The table's slot is examined at each cut until its next base |

A cleanup reads the node's ranges at its start, so a gain during it is as harmful as one after it.

| Option | Verdict |
| --- | --- |
| End a generation that has seen a cleanup and a gain, in either order | Wrong: the cleanup goes on into the next generation, which sees no gain. It also charges a new base for a gain long before the cleanup |
| Keep the gain for all later generations | A node that has ever gained a range pays for each cleanup |
| Keep the gain until no thread runs a cleanup (chosen) | A sample of the stacks each second, only after a gain or the plugin's start. Cassandra's list of operations lacks a cleanup between its files |

The cleanup of named files keeps the node's read ranges, not its write ranges, so a gain of either counts.

## Streams from replicas

The first rule for [added SSTables](added-sstables.md#purged-tombstones) exempted these, and the purge rule had dropped that. A streamed row was written on some replica, whose history has it. So a client's
old write still discards the bases, in the first backup or point that saves that replica. What remains is a row that a deletion had superseded, and an old row that was imported on one node and repaired
while every cut left that node out.

**Found in review.** I had exempted decommissions too. But their source is never saved again, so a client's old write to it, between the last cut and its departure, was counted by no node. Those streams count as writes again.

The notification names no source. The plugin requires Cassandra's stream receiver on its own stack, and that all sessions which are receiving the table are repairs or ring changes. A joining node observes each table from the
start of its stream, because the rows that a table has when it is first observed count as new. Rows that take the write path, for a view or `cdc`, cannot be told from a client's.

## Measurement

As in [the entry on counters](counter-tables.md#measurement): 5,000 rows of 2 KB on two nodes, of which 1% were written again.

| Operation on both nodes | 0.3.0 | Now |
| --- | --- | --- |
| `upgradesstables --include-all-sstables` | 20,810,032 | 214,119 |
| `cleanup`, after the replication factor fell to 1 | 10,313,122 | 210,204 |

`BaseValidityIT` checks that no earlier node loses its base to a repair or a bootstrap, and returns the ranges during a cleanup. `ContinuousStreamingIT` returns them after one.

With each rule disabled, a test failed on real nodes: the gain during a cleanup, the gain after one, the observation of a joining node's tables, and the counter tombstone in an added SSTable.
The test of a stream into a view's base table passed without its rule. Run alone, it had no base to lose, because a node's first bases wait for the write timeout if a view exists. It now waits for the base, and fails.
