# One node of the customer's size, at 6981cac

Version 0.3.0 (6981cac). **[M]** measured, **[S]** read from source, **[C]** calculated. Times are seconds from the API request to `restorable`, as median (range).

**The write rate alone is no problem (1.05 s). The stored data is: at 720,000 files the same backup takes 16 to 225 s.**

Setup: one `bench ring --full-size-nodes` node (22 GB heap) and its agent on 10 cores; manager and single-drive MinIO on 3 more. Other jobs shared the machine's disk
and memory bus. Open-loop inserts of about 340 commit log bytes that compress three times, Zipf tables and keys, an `ALTER` or `CREATE TABLE` every 3 s, default configuration.

## 1. 50,000 writes/s, 9,000 tables (4,000 written), up to 4.7 GB [M]

22 backups in 495 s at 49,972 writes/s, all `restorable`, no gap. Log lag 1.3 s (2.7 at most); newest point 32 s old at most.

| Step | Time | Least needed [C] |
| --- | --- | --- |
| **Total** | **1.05 (0.71-1.92)** | about 0.07 |
| Snapshot | 0.26 (0.10-0.67) | 0.001: one log position |
| Barrier | 0.11 (0.04-0.55) | 0.005, unless a schema change is being applied |
| Upload | 0.49 (0.24-0.81) | 0.05: a mean tail of 8 MB, compressed at 190 MB/s and stored at 240 MB/s, both measured |
| Check, schema, commit | 0.07 | 0.015: three `PUT`s of 4 ms |

| Cost | Measured | Least needed [C] |
| --- | --- | --- |
| Agent CPU | 0.66 core, 685 MiB | 0.09: zstd and SHA-256 of 17 MB/s, timed alone |
| Agent GC | 113 full collections; stopped 9% of the time | 0 |
| Agent allocation | 150 MB/s, 9 times the log | 17 |
| Plugin | 0.17 core, 47 MB/s allocated (Cassandra itself: 7.1 cores, 912 MB/s) | 0.02: read and CRC |
| Upload | Log 8.0 MB/s, bases 4.7; merges read 3.3 back | 5 |
| Requests/s | `GET` 17.7 (merges 10.1, catalog 6.6), `PUT` 6.5 (log 4.5), `LIST` 3.5, `HEAD` 0.6, `DELETE` 0.2 | 1 |

Top frames (async-profiler, 140 s). Agent: `RecordPacker.packRecords` 28%, GC 15%, JIT 14%, `S3ObjectStore.sendPut` 13%; `RunMerger` is 10%.
Its allocation: `MessageChannel.readBytes` 22%, `LogRecords.joinFiles` 18%, `TableRecords.mergeFrom` 12%, `sendPut` 12%.
Plugin: `LogReader.readRecords` 30%, `BasePlanner.createPlan` 14% (mostly surveys), `TableRecords.writeTo` 11%, `SstableInventory.refreshInventory` 10%.

**Log ceiling** (4 KB rows, 8 cores, one backup each): 1.0 s at 40 MB/s, 9.2 s at 80, 17 s at 94. The agent keeps up with about 65 MB/s, 3.8 times the customer's peak.

**Restore** of the last backup into a new node: 158 s, and all 23,849,895 acknowledged rows of the timed stream were right. It used 217 CPU-s in the worker and 286 in the agent,
3.3 of 10 cores. Thirty tables that were almost only log (625 MB) took 19 + 10 CPU-s: **21 MB/s per core** (33 in the worker alone).

## 2. Real file counts [M]

`BaseInjector` added generated SSTables (8 files, 35 MiB) to the bases in the real agent's checkpoint, with their packs in one session directory, as a first backup has them
in one directory. Node, agent and manager were real; the backups had 3.32 TB. In the last three rows a proxy answered that directory's listing from memory after 30 ms, as a model of S3.

| Files, packs | Listing | Writes/s | Agent heap | Backup | Agent in GC | Also |
| --- | --- | --- | --- | --- | --- | --- |
| 72,000, 19,800 | MinIO | 10,000 | default | 2.0 (1.6-2.3), 6 runs | | |
| 720,000, 198,000 | MinIO | 10,000 | default | **194, 74** | 10% | No point for 288 s; `status`: `repository_unusable` |
| The same, 20 tables, 6 cores | MinIO | 0 | default | **79, 91, 105, 77** | | |
| The same, 9,000 tables | Memory | 50,000 | default | **16, 18, 44, 74** | **74%** | Log lag 162 s and rising, spooling; point 112 s old |
| The same, 95 s without a backup, then one | Memory | 50,000 | default | **46** | 36 to 65% before it | Lag 15 s; point 50 s old |
| The same | Memory | 50,000 | 2 GiB | 12.5, 7.8, 5.3, **3.5, 3.3, 3.6** | 14% | Agent 1.7 cores; the first three include JIT warm-up |

What grows with the node instead of the change [S]:

| Work | Grows with | Backup | Point | Each base refresh |
| --- | --- | --- | --- | --- |
| Listing before the upload (`ReuseIndexLoader.buildIndex`) | Objects | Yes | No | Yes, also for one empty new table |
| Listing after the manifest (`AttemptFinisher.finishAttempt`, `LostObjects.findUnusableObjects`) | Objects | Yes | **Yes** | No |
| A new `ReuseIndex`, `SavedState.listEntries`, `selectUsableBases`, `ChangeDetector.measurePacks`, `UploadResult.toManifest` | SSTables, packs | Yes | Yes | Mostly |
| `createCutRequest`, `BasePlanner.createPlan`, `SnapshotProcedure.pinTables`, `findMismatches` | Tables | Yes | Yes | Survey every 10 s |

One listing is 221 requests and 50 to 70 MB of XML. An unchanged backup of an idle node costs the agent 7 CPU-s even with 2 GiB [M]. The comment in `CutPlan.prepareUpload`
that only backups list the repository is wrong.

## 3. Difficult traffic [M]

One node, 4 cores, 6 GB heap, under 1.3 GB of data. An ordinary table at 15,000 writes/s takes 0.6 to 0.8 s there.

| Traffic | Backups | Each uploaded, MB | In recovery points |
| --- | --- | --- | --- |
| Counter table, 8,000/s | 24 (cores contended), 5.4, 5.3 | 10, 27, 5 | **Never** |
| Table with a view, 5,000/s | 16, 14, 9.6 | 75, 27, 38 | **Never**, both |
| `gc_grace_seconds=0`, TTL, TWCS, 15,000/s | 10, 20, 25 | 106, 36, 491 (of a 594 MB table) | **Never** |
| Lightweight transactions, 3 nodes on 6 cores, saturated at 650 to 1,300/s, also contended | 1.0 (0.8-1.8), 11 runs; 0.3 to 0.8 in `start` | Log only | Yes |
| Major compaction; `cleanup` that rewrites nothing | 0.5; 0.4 | Log only | Yes |
| `garbagecollect` (rewrites files, as a real `cleanup` does) | 27, next 0.4 | 557 (of 756) | 8 of 10 tables omitted until that backup |
| SIGKILL at 15,000/s, backup 125 s after the restart | 62, next 0.6 | 547, plus 502 for bases (of 1,222) | No point for 211 s, until that backup |

`status` stays healthy while tables are omitted from every point. The log also stores the records of tables that can never use it: 315 MB in 250 s for the TTL table (`RetainedLog.isSelected` ignores eligibility).

## 4. Limits, ranked

| # | Limit and size | Cause [S] | Design change |
| --- | --- | --- | --- |
| 1 | **Every backup lists all packs twice, and every point once.** 74 to 194 s on MinIO, and other requests to the store time out [M]. sizing.md expects 5 s | `PinnedObjects.listObjects`, `LostObjects.findUnusableObjects`. `ObjectListing.readPrefixes` sends 32 `start-after` requests at once into one directory: 28 to 105 s for a listing (those of points and refreshes overlap), against 14 s for one sequential `mc ls` [M] | List only what was written since the last verified manifest. Let a paced background scrubber find older losses. Put about 1,000 packs in a directory, as `KeySeries.forRuns` does |
| 2 | **The agent's heap is too small for the customer's node at peak**, even with a fast listing. 74 to 80% in GC, backups of 16 to 225 s, and the log falls behind [M] | `bin/schemafence`: `-Xmx400m -Xmn96m`, serial collector. 138 MB stay live [M]; each cut, point and refresh adds its own `ReuseIndex` and up to 32 parsed pages, beside up to five runs of 16 MiB | Now: a heap of 2 GiB (3.5 s [M]). Then one index that is updated in place, cached manifest parts, and pooled direct buffers for the log |
| 3 | **Counters, views and `gc_grace_seconds` under 600 are in no point, and set the time of the whole backup**: 5 to 25 s with under 600 MB [M]. If they are 10% of a node, each minute of unstored flushes and compactions is 170 to 670 MB, and the background upload may be 15 minutes behind [C] | `BaseRules.findIneligibility`, `PointTables.limitPlan`. The cut scans their memtables at a third of a core (`CapturePacer`; 3 to 22 s [M]), and uploads compaction output from 24 MiB/s (`RateController`) | Give them bases and the log: counter shards in the log are idempotent, a view can be rebuilt from its base table, and low `gc_grace_seconds` needs the purge bound. Until then keep them out of the log, and report them as a problem |
| 4 | **After a crash a node is slow or left out for about 2 hours** [C], unless a backup needs it sooner. With the rates of sizing.md: unchanged SSTables are reused, so it uploads 50 GB (200 at peak) and its memtables, 6 to 25 minutes at the cap. Here 500 MB took 138 s, and compaction made the next backup upload 547 MB more [M] | `SavedState.switchLog` discards every base. `RefreshTask` stores nine batches of 1,024 tables in sequence, and `Refresh.uploadSnapshot` paces each to its own 15 minutes, or 5 MB/s. A rewriting `cleanup` takes the same path (`BaseRules.invalidatesBase`) | One deadline for all missing bases, with batches bounded by bytes. Better, continue the log from the retained segments that Cassandra replays |
| 5 | **Renewal cannot keep `base_age` with 9,000 busy tables.** With `base_age: 2m` and uniform writes, a cycle took 288 s, 2.4 times that [M]. At 1 h it is about 2 h, which doubles the log of a restore [C] | The same batches: nine, each paced to a quarter of `base_age` (`RefreshPolicy.computeUploadTimeout`) | Pace by the bytes of all due tables |
| 6 | **Log conversion: 21 MB/s per core** [M]. An hour of peak log from three replicas is 184 GB, or 2.4 core-hours a node, before the factor for random tokens [C] | Worker: `SstableSeries.appendPartition` 34%, `LogSource.addInput` 16%. Agent: a request for each extent (`ExtentLoader.loadIntoMemory`), and decompression | Sort by token when runs are merged; read adjacent extents in one request |
| 7 | Log shipping takes 7 times the least CPU, and saturates at about 65 MB/s [M] | Nine bytes allocated for each logged byte; `RunMerger` reads 3.3 MB/s back, and stores it again. I did not separate GC from `RunPacer` as the ceiling's cause | Pass buffers without protobuf copies; merge indexes only |
| 8 | 1 s instead of 0.07 s on a small node [M] | Passes over all tables in `BasePlanner.createPlan`; the tail is paced to 20 MiB/s; two listings | Track changed tables by a version; do not pace the tail |

## Not tested

Real S3 or distributed MinIO; packs spread over many directories; the plugin with 90,000 real SSTables (20,000 descriptors were the limit); more than one node at the peak rate;
`DROP TABLE`, reads and overwrites under that load; client latency; encryption; the agent's idle CPU priority; an hour of log. Only the backup of section 1 was restored. Most rows of sections 2 and 3 are single runs.
