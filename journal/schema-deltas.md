# The schema path in O(changed)

## Problem

An unchanged backup of 9,000 tables made a dozen passes over them in the manager: to apply an empty delta, to list what the validator knew, to compare with the stored layers, and to filter the
selection again for each check. A capture was a delta only if the same node answered twice, and every agent read each new layer from the store, after the manager had written it.

## Options for a delta from any node

| Option | Verdict |
| --- | --- |
| `TableMetadata.epoch` above the manager's epoch | Rejected. It shows no drop, and it trusts bulk entries, recoveries of the CMS and Cassandra's versions to maintain that field. A view's converted filter changes without it |
| Each plugin keeps the keyspaces of recent epochs | Rejected. An hourly backup without recovery points is 1,200 epochs behind, and equal epochs would stand for equal content |
| A digest for each keyspace | Rejected. One keyspace can hold all tables |
| A digest for each table | 144 KB in each request, and a pass over all tables on both sides |
| A digest for each of 1,024 hash buckets | **Chosen.** 16 KB in the request, and about nine tables in the reply for each changed one. It compares content, keeps no state about the caller, and the manager checks the result's digest |

The same buckets make `IndexedSchema` a persistent map: versions share them, and a comparison skips the identical ones. `TableCounts` keeps the answer to each question about a selection, and updates it from such a comparison.

## Options for the agents

| Option | Verdict |
| --- | --- |
| Send the stored delta layer | Rejected. It grows to a quarter of the schema, and backups and points have different base layers, so each agent would hold and parse two |
| The agent reports its version with the cut | It saves a call after an agent's restart, but ties the cut to the schema |
| The manager remembers what each agent got, and the agent can answer "unknown" | **Chosen.** A node that was left out gets a larger delta. After a restart of either side, the agent reads the store once |

## The check of the pinned layers

The plan was to replace `isIntact` by `HEAD` requests before the commit. Those do not show a corrupt layer, which every later backup would then reuse. Its four serial requests are now concurrent, and overlap
with the cut, so the guarantee stays. The directory of a series grows with each point, so its layers get a `HEAD` instead of a listing. That misses only a layer that was archived and then restored while its series was open.

## Result

One real node with 9,000 tables in 300 keyspaces, a directory as the repository, and 60 or 20 backups through the API. The figures are CPU time in the named classes, from async-profiler's samples of 4 ms, in one run each on a machine with a load of 60 to 120.

| CPU for one backup, ms | 0.3.0 | Now |
| --- | --- | --- |
| Manager, unchanged: capture, validation, layers, selections, root manifest and coverage | 67 | 4 to 7 |
| Manager, after three `ALTER TABLE` | 99 | 21 |
| Manager, everything but the JIT, unchanged (with this release's other changes) | 130 | 61 |
| Plugin, unchanged: barrier and capture | 14 | 2 |
| Agent, unchanged: schema and header check (with the segments' summaries) | 13 | 0.3 |

Of the first row's 67 ms, the validator took 12, the application of the delta 8, and the selections' filters 15. What remains follows the keyspaces, which the root manifest lists. A fifth of the second row's 21 ms is the comparison of
all columns with the stored base layer, which we expect only once after a restart. The rest of the manager's 61 ms is flat: HTTP and TLS, gRPC, catalog records, checkpoints and `fsync`.

**Memory.** A histogram of an agent with 9,000 tables showed 115 MB of parsed definitions, in two copies, nearly all of it equal options. `IndexedSchema` now interns them. On a node with as many tables and no files, the agent then had one copy, 6 options, and 53 MB of live heap in all.

**A wrong measurement.** Summing `schedstat` over the manager's threads showed no gain, 55 against 50 ms. Each backup runs on a thread of its own, which had ended before the second reading.

## Not done

The dry run of changed definitions is a second call after the capture, about 2 ms of the node's CPU for each. It could overlap with the node manifests, but then its failure would need another round. On an object store it should end before the start record does; that was not measured.

A delta layer is still encoded whole, up to a quarter of the schema, because the format allows one. Only the CQL of each keyspace's part is cached.
