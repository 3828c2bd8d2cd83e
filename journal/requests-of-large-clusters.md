# One write for each node

## Problem

The first run of the redesigned backup on 120 nodes (822696cf) took 1.97 s at the median, against a goal of 1 s. We had counted serial requests. A trace of the store showed that
their number was the limit: eight MinIO machines with erasure coding ended about 700 `PUT`s and 4,000 `HEAD`s a second, whatever their size, although one `PUT` alone took 25 ms.

| For each node and backup | Requests | At 120 nodes |
| --- | --- | --- |
| The log's tail | 1 `PUT` | 0.17 s |
| A pack, a segment and its copy, for 1 to 5 KB of tables without a base | 3 `PUT`s | 0.51 s |
| The node manifest and its copy | 2 `PUT`s | 0.34 s |
| The previous manifest, and the audit | 11 to 17 reads | 0.3 s |

The manager's start record and schema layer queued behind that burst. In 34 s, background uploads also wrote 2,284 segments, and merges read 5,060 indexes.

## A wrong first guess

On one machine the audit's round took ten times the root's write. There the store answered each request in 1 ms, and the time was the agents' cold SDK code. So we moved the checks beside the
root's write (0a66c16e). That helps where latency limits, and still serves nodes that store their manifests. It saves no request, so it could not help at 120 nodes.

## Options

| For | Option | Verdict |
| --- | --- | --- |
| Node manifests | One bundle, beside the root manifest | Not built. The root names the bundle's key, so a retry of one repeats both, and cleanup needs a new kind of reference |
| | The bundle as the copy of the agents' manifests | Not built. It saves half, and every reader needs a second rule for copies |
| | **At the start of the root manifest's object** | Chosen. References already had offsets. Cleanup deletes that object last, except in a full store, where it now reads the manifests first |
| The witness | The root manifest | Built, and dropped before its first run. `AuditIT` rolls back only `nodes/`, which a stored manifest had detected and this would not. It also allows no check before the root |
| | **The newest pack, every 4 s** | Chosen. A node with over 16 unchecked objects stores its manifest, which bounds the audit when no pack follows a large upload |
| Tiny uploads | Store no base for a new, empty table | Built, and dropped after a trace. Most segments were for another reason: `ALTER TABLE` gives a base a new header |
| | **A segment of up to 4 KiB inside its reference** | Chosen. One line of the reader opens it from memory. Background uploads use it too |
| | File data inside the manifest too | Not built. Extents have many readers, and only CMS members and tables with a new generation still write a pack |
| The short wait | Go on without a late node, and repeat the round if it arrives within 0.5 s | Not built. By calculation it gains 0.35 s when a node is later than that, and otherwise wastes a root |
| | **0.1 s for each step after the first full wait** | Chosen |

All of this applies above 32 nodes, where a node has no listing budget. A smaller cluster is far from the store's rate, and keeps the early audit, with which a node counts after it has died.

## Gain

Counted in MinIO's trace of four real nodes without a listing budget, under the mixed workload, for single backups of one node. The machine was loaded, so it shows no time.

| Change (b14b49ff) | Before | After |
| --- | --- | --- |
| Embedded manifest | 2 `PUT`s and 2 reads | None, and one serial request fewer |
| Inline segments | 2 `PUT`s and 2 to 6 `HEAD`s | None |
| Witness in the background | A `HEAD` for each pack since the last audit: 4 after 13 s | 1 or 2 |
| Indexes in memory | About 60 reads for each merge | None |
| In all, without the root's read | 6 `PUT`s and 12 to 16 reads | 1 `PUT` and 2 or 3 reads |

The counter table's pack disappeared because [counters now have bases](../docs/continuous.md). The background check costs about four reads every 4 s on a node that stores log: $125 a month at 120 nodes, calculated.
After an expiry and a cleanup, such a backup passed `verify --read-data`, and a restore into other tokens had all 29,637 rows right.

## What the property test found

`AuditPropertiesTest` failed once its histories had embedded manifests, but the fault was older. A restarted agent that audited a manifest of its previous process took it for a witness of all that process's
objects, also of the packs that were written after it. A rollback of only those packs then went unnoticed until the next pass. Such a manifest is now a witness of nothing.

## Tests that changed

`RunMergerTest.dropsTheRunsIfOneIsDamaged` now restarts the agent before the merge, which otherwise reads nothing. A second test shows that the merged run still references the lost pack, for the audit to find.
`RandomHistory` embeds one of its three node manifests, so the tests of cleanup and repair cover both shapes.

## The manager's own work

| `BackupCostTest`, allocated for a backup | Before | With cached coverage and ownership |
| --- | --- | --- |
| 120 nodes | 12.1 MiB | 7.0 MiB |
| 1,000 nodes | 99.5 MiB | 53.3 MiB |

The lowest CPU time of 30 backups fell from 219 to 163 ms at 1,000 nodes, on a loaded machine. The cache's key is the ranges, their replicas and the saved nodes' gaps, without epochs, so it needs no invalidation.
The dry run of changed definitions now overlaps the node manifests. Its own gain was not measured.

## The agent's compiler

Three agents of one ring with 9,000 tables ran different flags for their first two minutes, with a backup every 5 s. CPU seconds, one run on a loaded machine:

| Flags | C1 | C2 | All other threads |
| --- | --- | --- | --- |
| Default | 3.4 | 8.9 | 13.4 |
| C1 after 12 calls instead of 200 | 5.3 | 10.4 | 13.3 |
| C1 only | 1.6 | 0 | 12.1 |

We had expected interpreted code to dominate a backup, but compiling it sooner gained nothing. Without C2 a young agent takes half the time, but it loses the intrinsics for SHA-256 and AES-GCM, which
large uploads need. Directives that keep only the SDK, gRPC and the streams from C2 are untried.
