# The first backup after a start

**Problem.** The first backup of `small` (1,000 tables, about 345 MB, MinIO) missed its goal of half the peer's time.
Every backup after an agent's restart runs the same cold code.

**Method.** One real node keeps running. Each run starts a new agent and manager on an empty repository, waits 3 to 5 s,
and times the command. All processes share 6 cores of a busy machine, and variants alternate.

## Roofline and profile

Repeating the first backup in the same JVMs took 2.83, 2.40, 1.89 and 1.41 s, so a warm-up could gain at most about 1.4 s.
Of the cold run's 2.4 s in the manager, 2.0 s were the upload step. The manager and the plugin, which we had also
suspected, were not on the critical path. In a profiled run the agent loaded 2,164 classes and used 7.4 s of CPU:

| Agent threads | CPU s |
| --- | --- |
| JIT compilers | 2.8 |
| Upload workers | 2.3 |
| Store requests | 0.9 |
| The VM thread, which stops all others to collect garbage | 0.7 |

## Changes

| Change | Without, s | With, s |
| --- | --- | --- |
| `UploadWarmUp` of 1,000 generated SSTables, and a read and a listing of the real store | 2.77, 2.86 | 2.10, 2.12 |
| 3,000 generated SSTables instead (not kept: 2 s more CPU at each start) | 2.10, 2.12 | 2.06, 2.08 |
| Writes and the warm-up's classes in the class data archive (not alternated) | 2.10, 2.12 | 2.00, 2.15, 2.72 |
| Agent with `-Xms128m -XX:MetaspaceSize=128m` | 1.92, 1.96 | 1.60, 1.75, 1.83 |
| All, with the work in [upload-speed.md](upload-speed.md) | 2.58 (2.56 to 2.84, 4 runs) | 1.72 (1.47 to 2.01, 9 later runs) |

One `bench small --store minio --peer restic --runs 1`, where the node is new too, gave 1.67 s against restic's 4.48 s.

The warm-up first cost 3.5 s of CPU at each start, and about 2 s with the archive; that is the archive's only measured
gain. The agent's peak resident memory went from about 270 to between 294 and 319 MiB with all changes. The warm-up writes
nothing to the repository, so the first real `PUT` still runs uncompiled code.

An earlier experiment ([packs.md](packs.md)) found no gain from `-Xms128m`, and neither did our first try, although it
removed five full collections of 0.3 s in all. The gain showed only together with the warm-up.

## The warm-up exposed a wrong rate limit

With all changes, 4 of 9 first backups took 6.2 to 6.5 s. In the one whose log we read, the workers had waited for the
rate limit on an idle node. The barrier coordinates one `SERIAL` read. In a traffic window under 50 ms, one request exceeds
20 a second, and traffic seen during an upload limits it for at least 5 s. Before, the cold first listing had delayed the
upload until after the barrier. Now a single request is never traffic, and none of 9 runs was slow.

## What is left

About 0.35 s in the command, 0.3 s in the manager's other steps, and 1.0 to 1.4 s of upload. That step took 0.9 s in the
warm JVM above, and the store needs 0.5 s.
