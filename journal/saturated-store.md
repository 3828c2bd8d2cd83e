# Backing off from a saturated store

## Problem

With 120 nodes and a store that accepted 280 MB/s, attempts failed with "Unable to execute HTTP request", and 16 MiB packs
were hedged. Each agent sent 16 packs at once, so by calculation each of 1,920 requests moved at 146 KB/s and took 115 s.
Four timers took that for a failure:

| Timer | Effect | Now |
| --- | --- | --- |
| 30 s for the response | It starts when the last byte enters the socket buffer, which can take that long to drain | Fewer, faster requests |
| No retry after 60 s | One slow attempt used up the time, so it was never repeated | Three attempts in any case |
| A hedge after four times the mean latency | Duplicated requests that were moving | The delay starts at the last byte that any large write has sent |
| The manager's 20 s without progress | Progress was counted in stored packs | Bytes of unfinished requests count |

## Choice

`UploadLimiter` starts at 4 large writes, adds one for each that moved at 3 MiB/s or more, and halves the limit, down to 2,
for one that was throttled, failed or moved at under 1 MiB/s. Small writes never wait.

A latency gradient, as in TCP Vegas, was not built: among 120 agents, one agent's concurrency hardly changes the rate of
its own requests. A budget that the manager divides among the nodes was not built either, because nobody knows the store's
capacity. The absolute threshold has a cost: where each connection is limited to under 1 MiB/s for another reason, an
agent uses only two.

## Measurement

Eight store clients in one JVM, each with 16 threads that write one 16 MiB object, to MinIO through a proxy that passes
18.7 MB/s in total. That is the same rate for each client as in the problem. One run each, without Cassandra.

| | 0.1.0 | Now |
| --- | --- | --- |
| Time for 2,147 MB; the cap allows 114.8 s | 123.8 s | 116.0 s |
| Bytes through the proxy | 2,281 MB | 2,149 MB |
| Failed writes; each would fail its node's attempt | 1, "Read timed out" | 0 |
| Connections | 136 | 32 |
| Time until the first pack is stored | 113.5 s | 26.2 s |

The run does not separate the changes. The 132 MB saved are eight packs, one hedge for each client.

## A hedge while the socket buffers drain

`SaturatedStoreIT` failed in one of three full builds (106cd5e): at 2 MiB/s, a pack was hedged after 29.5 s, and the slowest
took 36 s. The hedger had seen no write send a byte for its delay. We infer that all remaining bytes were in socket buffers.
So a write counts as sending for as long again as it took to hand over its bytes.

The first fix (1ea3c40) extended each write's delay by the time from its start to the last byte of any write. A pack that
stalled at once, while others were sent for 10 s, then waited 10 s longer for its hedge. `HedgingObjectStoreTest` has both cases.

## Bases yield to everything else

The limiter prevents timeouts, but its two connections for each of 120 nodes still fill the store's queue. A run of the log also
waited for one of those permits, behind packs that took 20 s each.

I ran 24 store clients in one JVM against MinIO in another network namespace, behind `tc tbf rate 320mbit latency 200ms`: the same
rate for each client as 200 MB/s for 120 nodes. Each had 8 threads that wrote 16 MiB packs, and wrote a run of 1.2 MB every 6 s on
average. A further client wrote 1 KB and 340 KB, as a manager does. TCP used BBR. Single runs of 50 s, at a load average near 30 on 32 cores.
Times are the median and the maximum in ms, without the requests that had not ended 10 s later.

| Variant | Run | 340 KB | 1 KB | MB/s on the link |
| --- | --- | --- | --- | --- |
| No bases | 51, 114 | 25, 77 | 18, 34 | 5 |
| The limiter alone | 20,389, 26,384 | 530, 10,683 | 74, 290 | 38.9 |
| The log has its own client | 23,708, 32,181 | 4,036, 10,623 | 93, 304 | 38.8 |
| And `LowPriorityStore`: doubling from 2 MiB/s, limits of 50 ms and 2 s | 504, 7,877 | 97, 4,244 | 47, 434 | 37.4 |
| Growth of 15% from 1 MiB/s, limits of 25 ms and 1 s | 169, 1,318 | 62, 269 | 24, 98 | 34.9 |
| Growth by the square root of the rate: chosen. The load average was near 100 | 146, 1,632 | 57, 413 | 28, 94 | 34.3 |

I expected the separate client to be half of the gain. Alone it gained nothing: the runs then waited on the link instead. It stays because
paced packs hold their permits for even longer. With doubling, 31 of the 37 writes over 1.5 s began in the first 12 s, when all clients overshot together.

The rate follows the queueing delay of a `HEAD` request, as LEDBAT's does. One agent cannot change that delay, which was the reason
against a gradient above, but all agents see it and back off together. In a model with one queue, growth in proportion to the rate left the
slowest of 120 nodes 15% of an equal share of 3 GB/s, because a node that misses a short queue keeps its lead. The square root leaves it 55%.

| Not built | Why |
| --- | --- |
| Pause after a pack that was slower than a fixed rate | It cannot tell a shared store from a slow link, which it would leave mostly idle |
| Pause bases during a cut | Socket buffers drain for seconds, and the catalog and the log are written between cuts too |
| Probe with a `PUT`, which would see slow disks too | It costs 12 times as much and leaves objects. A pack's blocked time shows them, later. That case has only a unit test |

Six real nodes and agents then stored first bases of 150 MB each through 80 Mbit/s, under 500 writes a second and schema changes. One run each, at a varying load.
A run is due after 30 s, so lag above that is waiting.

| | Before (1ea3c40) | After |
| --- | --- | --- |
| Highest lag of the log in `status` | 54 s | 30 s |
| Commit step of a backup of `system_auth`, median | 290 ms | 120 ms |
| Bytes on the link | 9.4 MB/s | 8.2 MB/s |

Backups are not slowed: their packs are what the operator waits for. At first, fallbacks above 64 MiB on a node were. By calculation,
the start from 1 MiB/s then cost 10 s for 65 MiB and 23 s for 1 GiB on an idle store, and a wrong estimate could hold a backup at
512 KiB/s until its deadline. The price of the removal is that large fallbacks on many nodes delay the log while that backup runs.

All runs above lowered the rate after two slow probes. MinIO has almost no jitter, which hid that an idle store with a wide latency
distribution looks the same. A model of the controller, with independent log-normal latencies (sigma 0.5) and no queue, gave these mean
rates in MiB/s over an hour, of 128 at most. Eight probes are chosen. The saturated runs were not repeated with them.

| Median latency | 2 slow probes | 4 | 8 |
| --- | --- | --- | --- |
| 25 ms | 12 | 127 | 128 |
| 35 ms | 0.6 | 24 | 128 |
| 45 ms | 0.5 | 1.1 | 76 |
| 60 ms | 0.5 | 0.5 | 2.7 |

## A backlog of log under `rate-limit`

A run took its whole size from the cap's token bucket at once, so with three pending runs of 4 MiB at 500 KB/s, a restore's next read could wait 25 s
by calculation. Runs now take 64 KiB at a time, and a restore 256 KiB.
