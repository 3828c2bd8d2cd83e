# Keeping bases on time

## Problem

Bases were late for two unrelated reasons, and `status` showed neither.

- [With 9,000 tables](large-node-0.3.0.md), a cycle of renewals took 2.4 times `base_age`. Each batch of 1,024 tables was paced to the whole upload time, and then waited 10 s for the next poll.
- On an idle store with log-normal latency (median 60 ms, sigma 0.5), bases moved at 1.6 MB/s, where a node of 3.3 TB needs 28. The [controller](saturated-store.md) took eight probes of 25 ms above the minimum for a queue.

## One deadline

A table gets its deadline when it is first seen to be due. Its new bytes are unknown until its snapshot, and one snapshot of all tables would pin them all for the whole upload.
So a batch gets a share of the remaining time, and is paced by its real bytes within that.

| Share by | Verdict |
| --- | --- |
| Table count | The batch with the largest tables has a ninth of the time, and runs up to nine times as fast as needed |
| Saved bytes | Small but busy tables get almost no time, and a first base has no saved bytes |
| The mean of both | **Chosen.** A wrong estimate changes a batch's rate, and never the end |

The deadline is the earliest of the batch, not of all due tables, or one table that always fails would put every upload at the highest rate. A pause resets the deadlines for the same reason.
They are not saved, so an agent that restarts more often than that reports no late base.

## Telling a queue from jitter

| Option | Verdict |
| --- | --- |
| A quantile of the history as the baseline | Not built. It rises with a lasting queue |
| Add twice the median difference of consecutive probes, over the last 600 | Built (49694e38), and failed the model of 120 nodes at 3 GB/s. Probes half a second apart see the queue change, so the limit grew with it |
| The same difference within the eight slow probes | **Chosen** (5e3f5abb). They are sent back to back, so a queue delays them equally. It needs no history |
| Never go below the rate that meets the deadline | Rejected. On a store that is too small, all nodes would fill its queue, and runs took 20 s there |
| Below that rate, tolerate a queue of 250 ms | **Chosen.** It also covers slow periods, which look like a queue |

Mean rates in MiB/s over an hour, of 128 at most, in a model of the controller with independent latencies and no queue:

| Median, sigma | 0.3.0 | Only the 250 ms, for 28 MB/s | Only the jitter, once | Twice: chosen | Three times | A queue of 100 ms is noticed, twice; three times |
| --- | --- | --- | --- | --- | --- | --- |
| 45 ms, 0.5 | 68 | 73 | 126 | 127 | 127 | 93%; 77% |
| 60 ms, 0.5 | 3.4 | 28 | 119 | 126 | 127 | 86%; 62% |
| 100 ms, 0.5 | 0.5 | 23 | 76 | 120 | 126 | 54%; 29% |
| 200 ms, 0.5 | 0.5 | 22 | 13 | 105 | 123 | 25%; 9% |
| 200 ms, 0.25 | 0.5 | 22 | 2.1 | 61 | 110 | 62%; 35% |

The last column is the price: on a distant store, a short queue is noticed only after several intervals. The runs on a saturated link were not repeated.

## Result

A real node stored a base of 250 MB through a proxy with the log-normal latency of the problem in 18 s. With 0.3.0 it had stored 101 MB after 60 s, and a constant 200 ms gave 20 s.

A real node with 3,000 tables and `base_age: 4m`, so a deadline of 60 s, lost its agent's bases and log while 320 MB of rows were written. On a machine with a load of 200, every table had a new base 25 to 40 s after the
agent's start, and `status` never showed a late one. A paced batch of 1,024 tables and 120 MB took 14 s. The log shows no other batch, so recovery points stored the rest. A gap that is too large for points to help has only unit tests.
