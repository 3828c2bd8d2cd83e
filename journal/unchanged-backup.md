# A backup of 9,000 unchanged tables

**Problem.** The goal of 20 times the peer allows 0.42 to 0.47 s for the whole command. It took 0.61 s.

**Method.** One real node with 9,000 tables, 4,003 SSTables and 3,000 memtable images, and MinIO, on 6 cores of a busy
machine. Steps come from the manager's log, and CPU time from async-profiler over ten backups.

| Part | Wall ms | Profile |
| --- | --- | --- |
| The command's own time | 250 to 300 | See [cli-start-up.md](cli-start-up.md) |
| Members, start record and response | 40 | One call and two store requests in series |
| Snapshot | 90 to 120 | CPU: 44 ms to pin, on one thread since the node has 4 processors; 24 ms to select, sort and convert |
| Barrier and capture, beside change detection | 30 to 50 | CPU: 7 ms for the schema delta, 15 ms in the agent |
| Node manifest | 45 to 55 | CPU: 11 ms to check headers and build it; then one write and one read |
| Commit | 25 to 30 | Three store requests in series |

## Changes

| Change | Own gain |
| --- | --- |
| Cached schema layers take over the captured schema's instances | The schema step fell from about 65 ms to 3 ms |
| Initial heaps of 128 MB in the agent and 768 MB in the manager | Backups 2 to 8 after a start, in the manager, twice each: median 211 to 176 ms, maximum 420 to 260 ms |
| The command's start | 13 to 30 ms |

The first does not show in `bench many-tables`, only after a manager's restart. Equal tables were then different objects
in the stored layer and in the capture, so every backup compared all their columns again.

With the old sizes, the first eight backups caused 9 to 11 full collections in the agent and 2 or 3 in the manager; now 1
and none. The agent is then at 295 MiB resident instead of 267, and the manager at 580 instead of 420. The maximum heap
sizes are unchanged.

## What failed

We expected the interpreter to be the cost, since each backup calls most methods only a few times. Neither compiling after
8 calls instead of 200, nor C1 alone, changed any step. What remains is probably cache misses in the passes over all tables,
and the latency of seven store requests and six calls in series.

## Result

The goal is still missed through the CLI, and met through the API, where the same backup takes about 0.2 s.
[other-commands.md](other-commands.md) has both figures. No single part of the server's share is worth more than about
30 ms. Not built: more capture threads on an idle node with few processors, since nodes with 16 already use four.
