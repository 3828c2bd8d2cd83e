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
The time that a write has spent sending now extends its delay. A write that stalls early is hedged as before.
