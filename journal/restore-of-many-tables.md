# A restore of many tables

## Problem

A restore of 9,000 tables into 120 nodes with other tokens and two cores each should take 210 s, of which 10 s are planning. Most tables are tiny, so the cost for each table decides.

## Two nodes

Each node restored 400 MB, and its processes were told that they have two cores. The machine's load average was about 100. A restore took 93 to 118 s, with 88 to 92 store requests for each node.

| Process | CPU seconds | Largest parts | Peak resident memory | Goal |
| --- | --- | --- | --- | --- |
| Agent, as reader and target | 53 | Compilers 21 | 702 MiB | 768 MiB |
| Worker | 45 | Compilers 11, tombstone histograms 3, `TableLayout` 2.8 | 400 MiB | 2 GiB |
| Cassandra | 99 | Log follower 38, plugin 25, collector 24 | | |
| Manager's planning | 12.7 | Compilers 4, collector 1.6 | 690 MiB | |

The rest of each profile is flat, so no change of the code was worth more than a few percent.

| Change | Gain |
| --- | --- |
| The trial merge and the check of free space run beside the validation (f2ce6e56) | Not measured alone |
| The worker's inlining limits for the agent too (6e2be6e9) | Its compilers take 14 s instead of 21 |
| Ten times the thresholds of C2 | 7 s instead of 14. Rejected, because the code of backups would stay in its slow, profiled form |
| Staging yields the processors to Cassandra while it creates tables (82e8e2da) | Unproven: on 120 nodes Cassandra still used 0.66 cores |

## 120 nodes

One run at ddbf965f, with 32.3 GiB. The [manager's log](../docs/restore-progress.md) gives these figures for any restore.

| | Measured | Goal |
| --- | --- | --- |
| Whole restore | 241 s | 210 s |
| Planning | 9.5 s | 10 s |
| From the store | 35.8 GB in 15,147 requests: 1.03 times | 1.1 times |
| Between agents | 92 GB, for 28 GiB of imported files | |
| Agent's resident memory | At most 694 MiB | 768 MiB |
| All read: median node; last | 42 s; 92 s | |
| All staged: median node; last | 98 s; 138 s | |
| Last table created | 161 s | |
| Import; finishing, after that | 32 s; 35 s | |

The data did not limit this restore. [Sending the schema to the nodes](schema-creation-at-scale.md#the-manager-passes-large-entries-on) did.

Each target receives its ranges from all three saved replicas, so the bytes between agents are three times the imported ones.

## One table of many

`SingleTableRestoreIT` restores one of 20 tables, which share their packs and the runs of the log. For its 2 MB, of 40 MB in the backup, the store sends 3.6 MB, planning's trial merge included.
The staging makes 9 requests. A reader still reads the index of each of its saved node's runs and segments, so that part grows with the age of the bases.
