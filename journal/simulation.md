# Deterministic simulation

## What is real

The backup procedure, coverage check, schema store, catalog, retention and cleanup are the product's classes, unchanged.
Cassandra, the agents, the network, the store and the clocks are models. The scheduler and the lease polling are replaced
by something harsher: any manager starts or takes over any backup at any time. A restore is only its pin. Promise 4 is not
checked, because nothing in the model can block a schema change.

The product's code blocks, and Java 17 has no continuations. Rewriting it as state machines would have tested different
code from what ships. Instead each task has a real thread, only one runs at a time, and an event queue in virtual time picks
the next. The thread that blocks runs the queue itself, so a task that is woken next needs no thread switch. A seed
takes 51 ms of CPU.

The checker sits inside the store and sees every write and deletion. It keeps its own account of the catalog's records and
restores each backup at the instant of its commit. The model's agents leave out the header check on purpose: it would turn
a stale schema into `data_only` and hide a broken barrier.

## Results

100,000 seeds at commit e5df578 took 13 minutes on 8 cores. No promise was violated.

| Event | Count |
| --- | --- |
| Commits checked | 869,461 |
| Deletions checked | 3,044,615 |
| Manager crashes at a store request | 146,052 |
| Takeovers | 190,972 |
| Paused managers and threads | 243,607 |
| Late writes, and lost store replies | 26,946 and 10,272 |
| Range movements | 372,001 |
| Incremental and full cleanups | 43,526 and 360,877 |

Four seeds (840, 7351, 29618, 41800) stopped on an error in the test's driver, and are not in these counts. It assumed
that a takeover always recognizes its cluster, which is false while no node known to the repository is reachable. A real
manager tries again later. The driver now does too, and the four seeds pass.

The first 1,000 seeds had found two defects, neither of them unsafe:

- A manager whose contact node was new to the repository sent only the *unknown* nodes' fingerprints, so the cluster was
  refused as foreign by its own repository.
- A contact node that lagged behind two range movements made every backup `incomplete` although all nodes were up. The
  placement history now starts no earlier than the previous backup's epoch. That narrows the case without removing it, so
  the final check, which demands a restorable backup after the faults, now also ends the lag first.

## Does it catch anything?

The six planted bugs are injected at the boundaries (agent, store, catalog view), so that the product has no switch for
them. Since that could be too easy, four mutations of the product's source were also run once, with 1,000 seeds each:

| Mutation | Failing seeds |
| --- | --- |
| Cleanup ignores partial uploads | 121 |
| Cleanup ignores the pins of running backups | 87 |
| Removing a backup from the reuse graph does not connect its neighbors | 8 |
| The graph search does not pass through partial uploads | 1 |

The last two are rare because only one cleanup in nine is incremental in such short histories. `CleanupTest` therefore has
a property test of its own for that path, which also demands that nothing unreferenced is left.
