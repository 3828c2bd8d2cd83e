# Validating what a backup stores

## Problem

Only `Data.db` was checked, against `Digest.crc32`. With one flipped bit in `Statistics.db`, `CompressionInfo.db` or a
spooled memtable image, `CorruptComponentIT` on version 0.1.0 got a restorable backup that named no problem for the table.
A running node does not notice either, because it reads those components once, when it opens the SSTable.

## Options

| Option | Result |
| --- | --- |
| Run Cassandra's verifier or parsers in the node | Not built. They allocate by lengths from the file, and their exceptions trigger the disk failure policy |
| Compare every chunk offset with the node's copy in memory | Not built. Cassandra loads a wrong offset without an error, so it misses a flip before a restart |
| Read `Data.db` a second time in the agent | Not built. It doubles the disk reads, and an upload that is resumed across backups would read everything each time |
| Check each chunk's CRC-32 on the bytes that the upload reads | Chosen. A chunk that matches confirms both of its offsets. The extent records that, so a resumed upload reads nothing twice |
| Validate indexes, summaries and filters | Not built. They have no checksum, so that means decoding every partition. A restore does not depend on them instead |

The header of `CompressionInfo.db` is compared with the node's copy, because Cassandra refuses to load a wrong compressor,
option or chunk length. It does load a wrong data length, so that is checked against the last chunk as well.

## Figures

`CorruptComponentIT` flips every bit of these components, one at a time, in SSTables that Cassandra wrote in the BIG and
BTI formats: uncompressed, LZ4, LZ4 with `min_compress_ratio`, Snappy, Deflate, Noop, zstd, and zstd with a dictionary.

| Component | Flips | Undetected |
| --- | --- | --- |
| `Data.db` | 230,848 | 0 |
| `Statistics.db` | 78,240 | 0 |
| `CompressionInfo.db` | 25,712 | 0 |
| `Digest.crc32` | 1,248 | 0 |
| The data length, as if Cassandra had loaded it flipped | 896 | 0 |

One thread on a shared 32-core machine, with cached files, took 0.04 CPU s for each GiB of 8 KiB chunks, and 54 CPU µs
for the other checks of one small SSTable. Only new SSTables pay that. The backup benchmarks were not repeated.

## Entries of version 0.1.0

Reusing them unchecked would keep a bad file good for as long as it lives. Checking them all at once would make one backup
read the whole node. So each backup checks 2 to 4 GiB, and a restore relies on the other replicas until then. A node of
3 TB needs about two months of hourly backups, less what compaction rewrites.

## What is not detected

- A flip in an uncompressed `Data.db` that has no `Digest.crc32`. Cassandra writes one for every SSTable.
- A flip on the node after the file was stored, which does not harm the backup.
