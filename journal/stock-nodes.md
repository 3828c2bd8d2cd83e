# Testing on stock nodes

## Problem

Test nodes started without assertions, opened more JDK packages than Cassandra's distribution does, and changed nine settings. On a
node with the distribution's options, `--replace` of a table with 800 added columns dropped the table and then retried its
`CREATE` for ever. No test could see that: the limit is an `assert`.

## Decision

`NodeSettings.Builder.useStockSettings` gives a node the distribution's assertions, module flags, collector, stack size and
settings. It keeps only what shortens the forming of the ring. `InstallIT` and `StockNodeRestoreIT` use it, each with both
SSTable formats. Making it the default was rejected: such a node needs twice the heap, and the fault campaigns would find
Cassandra's own defects instead of ours.

Wrong guess: that two such test classes are enough. Neither restored a view on several nodes, which always
[failed an assertion](restore-views.md). Assertions need no further heap, so every node outside benchmarks now has them, and
so have the tests' agents, managers and workers. A benchmark keeps `-da`, so that its figures stay comparable.

## What such nodes showed

| Finding | Cause | Change |
| --- | --- | --- |
| A statement over 32,767 bytes is never committed | `TypeSizes.sizeof` asserts it; without assertions `writeUTF` stops at 65,535 | Columns and fields that do not fit into 24,000 bytes are added by `ALTER`. The dry run rejects any other statement over the node's limit, before anything is dropped |
| Other clients' schema changes took up to 10 s | The stock commit backoff | See [bulk-schema-creation.md](bulk-schema-creation.md) |

The test that a `fast_path` follows `--datacenter` found a third fault, on any node: a table or keyspace whose `fast_path` is a
map could not be restored at all. Cassandra logs its own rendering of `CREATE`, and cannot parse that option back. It is now set by `ALTER`.
