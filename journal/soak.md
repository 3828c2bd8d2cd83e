# An hour with every background task

An independent tester of the store ran 39405623 for 60 minutes: three nodes with attached plugins, two managers and MinIO. The configuration was that of `init`, with a backup
each minute, retention of the last 6 and 2 hourly backups, `base_age: 2m`, `window: 4m` and one hold. Clients made 1,448,800 writes to 24,000 keys, and 581 schema changes.
Other clusters overloaded the machine, so nothing was timed.

No write failed. In 60 samples, `status` had no problem and the log no gap, and every backup was `restorable`.

| Range over the processes | Minute 10 | Minute 20 | Minute 40 | Minute 60 |
| --- | --- | --- | --- | --- |
| Manager RSS, MiB | 498-507 | 523-539 | 533-540 | 536-543 |
| Manager heap after a full GC, MiB | 26-30 | 28-32 | 25-28 | 28-30 |
| Manager descriptors; threads | 181-183; 106-107 | 182-185; 107-108 | 180-183; 105-106 | 182; 104-106 |
| Agent RSS, MiB | 356-361 | 365-393 | 395-406 | 401-419 |
| Agent heap, MiB | 29-36 | 38 | 34-38 | 38 |
| Agent descriptors; threads | 190-192; 80-83 | 192; 81-82 | 191-193; 77-83 | 191-192; 77-80 |
| Agent state, KiB | 88-112 | 92-104 | 100-104 | 120-140 |
| Cassandra RSS, MiB | 1164-1198 | 1172-1315 | 1185-1319 | 1195-1255 |
| Cassandra heap, MiB | 85-90 | 89-90 | 96-97 | 99-101 |
| Cassandra descriptors; threads | 355-377; 124-135 | 381-402; 125-136 | 369-382; 127-138 | 364-373; 127-135 |
| Node disk, MiB | 17-24 | 21-27 | 20-21 | 21 |
| Repository, MiB; objects | 446; 1442 | 496; 1758 | 613; 2316 | 600; 2709 |

The oldest backup, an hourly one, the newest, and the oldest and newest point were restored. Each had about 21,000 rows, and all matched the clients' record.

**What grew.**

- The repository, in one step, when retention kept a second hourly backup. From minute 34 it had 585 to 638 MiB. Catalog records are never deleted, and took 0.7 MiB.
- The agents' resident memory, by about 10 MiB in the last 20 minutes, with a flat heap. An hour does not show whether that ends.
- Cassandra's heap, by about 14 MiB, in arrays, scheduled tasks and its read-ahead buffers. Our classes grew by 30 KB in 30 minutes. No run without the plugin was made, so the cause is not established.
