# The schedule of a shuffle

## The problem

A reader cannot hold all of its saved node's fragments: 3 TB beside its own restored rows. Something must decide which tables readers
build and delete at a time, for targets that run at different speeds, die and return, under managers that replace each other.

## Decision (ce996a69)

The manager activates batches in cyclic order, within a window of bytes. It retires one when the nodes that lacked it at its activation
have staged it, or are no longer awaited. It stores only the batches and the sources' sizes. The readers follow from those and the
planned ring, and the active batches from the agents' bitmaps. A schedule's version is its hash.

A wrong schedule cannot lose a row, because each target checks the ranges that a reader states against the root manifest.

| Rejected | Why |
| --- | --- |
| Retire a batch when no awaited node lacks it | A node that returns would hold all others at that batch until it had caught up |
| Store the readers in the plan | Two sources of truth after a failure, and 1,000 lists in the catalog |
| A random ID for each activation | A takeover would rebuild every active batch. A reader keeps a build whose ranges suffice instead |
| Let a node that reaches no peer read the repository itself | It would discard its staged work and read 13 times its bytes, for an outage of minutes. It becomes pending instead |
| Slices above 1 GiB, across every segment of the ring | Each contiguous piece costs each SSTable up to 24 MiB of extra reads, 15 times a table of 5 GB (calculated). Tables are sliced only for space, into the fewest pieces that spread each saved node |

## Simulated costs

`ShuffleSimulationTest` runs the real loader against 120 modelled agents: 120 sources, 64 batches, a window of 16, and 0.5 s for each
build and each merge. The least is 7,680 builds in 32 s. The fault comes after 20 batches.

| Event | Builds | Simulated time |
| --- | --- | --- |
| None | 7,680 | 33.4 s |
| Another manager takes over | 7,680 | 33.8 s |
| A node dies | 7,681 | 39.1 s (1.17x) |
| A reader's peer port closes | 7,696 | 66.1 s, of which 30 s are the targets' timeout |
| The store denies one node for 120 s | 7,696 | 154 s |
| A node leaves the ring | 9,856 | 48.1 s |

After a change of the ring, the nodes that gain ranges need the first batches again. A modelled build counts whole, although a real one
reads only those nodes' ranges. Half of the 1,000 seeds of `RestoreSimulationTest` shuffle too, with a port that closes for good among
their faults.

## What went wrong

**Reassignment had no way back.** The first version moved a failed reader's sources and kept that assignment. A review found the
history: in a store outage the nodes pass their 30 s of failures one after the other, so all sources end on the last few readers, and stay
there for the remaining hours. The assignment is now a function of the planned one and the usable nodes, and nobody is replaced while more
than half fail (121c3a85). Giving a source back rebuilds its active batches: 15 more builds in the fifth row.

A reader that other agents cannot reach is tried again after 5 minutes, then 10, up to 160. A target that is cut off blames all of its
readers, so each target gets only one replaced in 30 s.

**Saved bytes are not fragment bytes.** Fragments use LZ4, and a table may have used Zstd. With uneven slices and the pack cache, the
window takes only a quarter of a reader's spare disk.

**Small slices are expensive.** We expected a table of 60 MB in slices for a disk of 300 MiB to read under 1.75 times its bytes. It
requested 2.7 times, more than the 2 that the direct path needs by calculation, because each slice reads the extents of 16 MiB at its ends again. That cost is constant,
so it is a few percent for the slices of gigabytes that a real disk gives. One small disk also slices the table for every datacenter.

**A target that reached the manager but no reader stalled the restore.** It now becomes pending after 70 s, like a node that is down (30dd9370).
`InterruptedShuffleIT` and the restore campaign have that fault.
