# The layout of restored files

## The problem

`632743b` merged a small table into one SSTable on the emptiest disk. All seven cases of `TableLayoutIT` fail on it: one of
four disks got 40 MB instead of 9.7, a leveled and a unified table became one file, time windows and repaired state were
lost, and a table of 35 KB with a dictionary became 1.96 MB.

## Decisions

- **Disks.** Tasks end at Cassandra's disk boundaries. The table does not exist yet, so the plugin gives the assigned
  ranges to Cassandra's splitter. A small table is divided too, as a flush divides it.
- **Time windows.** Grouping input files by window was rejected on paper: replicas flush at different times, so one row
  would be restored in up to three windows. Merged rows are assigned by their own timestamps. An SSTable writer consumes
  a partition at a time and takes 3 MB, so rows go to one compressed temporary file per window first. That writes such a
  table twice; its cost was not measured.
- **Levels and shards.** The worker cuts files with the strategy's own options and shard manager. Slice counts are powers
  of 2, so slices end on shard boundaries. The test's 16 files hold the same row counts as a major compaction's.
- **Repaired state.** Marking everything repaired would split a table that never runs incremental repair into two sets that
  never compact together. Marking nothing makes the next incremental repair a full one. Repaired inputs are therefore merged
  apart and stay repaired.
- **Dictionaries.** Reading them from `CompressionInfo.db` was built first, and failed the case in which no file uses a
  trained dictionary yet. A snapshot now adds a memtable image without partitions that holds it, which needs no new kind of
  entry and works with `--include`. Older dictionaries return only inside copied files.

## A table larger than any one disk

One run at `0927e96`. One BTI SSTable of 644 MiB (40,960 random values of 16 KiB) was restored into another one-node cluster
with four tmpfs data disks of 620 MiB. `--dry-run` passed, and was within 0.3% of the downloaded and the restored bytes. The
restore took 8.4 s and wrote one SSTable per disk, of 154, 157, 103 and 231 MiB. Sampled every 20 ms, no disk held more than
231 MiB. Every key, value and write time matched the source.

## Repair after a restore

One run at `0927e96`, on three nodes with three replicas. The source had a real incremental repair, then overwrites, new rows,
and 100 deletions of repaired rows that one replica missed. It was restored twice, and each replica was 74.35% repaired.

| `nodetool repair`, in order | Result |
| --- | --- |
| First copy: `--validate`, `--full --preview`, `--full`, incremental | Both previews in sync; 74.35% repaired after the full repair, 100% after the incremental one |
| Second copy: `--preview`, incremental, `--full`, `--validate` | Both previews in sync; 100% repaired |

After each command, a read at `ONE` through each node returned the source's 3,600 rows with their write times. `TableLayoutIT`
repeats the first sequence. A backup taken during a repair was not tried.
