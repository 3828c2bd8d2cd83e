# A cut costs a step for each segment, not for each file

## The problem

With instant listings, a backup of a node with 720,000 files still took 16 to 74 s, and the agent of 6981cac was in garbage collection for 74% of the time. Each cut,
point and refresh built three hash maps of all 90,000 stored entries, and passed over them about a dozen times: to check their packs against the pins and the listing, to measure
the packs, to filter tables, to build the manifest, and to group the result by table again.

## Options

| Option | Result |
| --- | --- |
| A heap of 2 GiB | 3.5 s a backup, and 7 CPU-s. The work remains |
| One mutable index for all uploads | Refreshes, points and backups overlap, and each must see the state of its own start, or a renewal could put a later base into a pending manifest. It needs versions and locks |
| **Immutable sets of one bitmap for each segment** (b5c88074) | Chosen. Segments never change, so their indexes are built once. A set that differs in one segment shares the totals of all others, and is its own snapshot |

`EntrySet` replaces the lists of entries, and the saved state is one such set. A `Segment` holds its entries in arrays, with hash indexes by fingerprint, name and table.
The pins, the damage and the audit are bitmaps by key series, so the test for usable packs is one subtraction, and entries are visited only in a segment that fails it.
`EntrySetTest` compares every operation and total with a pass over all entries, and `UploadFixture` compares each manifest with its stored segments.

## Gain

One process, 90,000 generated SSTables in 198,000 packs and 9,000 bases, no request, serial collector. The figures are CPU time of the thread, from the check of the bases to the saved state,
as the median of 14 cuts in each of three runs. The machine was loaded.

| | 6981cac | Now |
| --- | --- | --- |
| A point | 318, 350, 350 ms | 6.4, 6.3, 7.0 ms; 5.8 ms with a tenth of the files |
| Its allocation | 113 MB | 1.1 MB |
| A backup | | 14 and 17 ms, and 3.6 MB |
| Heap of the entries between cuts | 23 MB | 12 MB, with the audit's inventory |
| The same during one cut | 37 MB | 12 MB |

With the [audit](object-audit.md) and all other changes up to 84a42057: `bench large-node --api --heap 5g --write-rate 2000 --megabytes 20 --runs 14`, on MinIO. Other
work loaded the machine 1.5 to 3 times over, and differently in the two runs, so their ratio is rough.

| | 720,000 files | `--files 0` |
| --- | --- | --- |
| Backup, median (worst) | 0.39 (1.21) s | 0.24 (0.35) s |
| Agent in garbage collection | 0.5% | 0.1% |
| Agent resident | 634 MiB | 461 MiB |
| First backup after the agent's start, which reads the segments and lists 200 directories | 3.4 to 5.9 s | |

## Wrong guesses

- **The files were not most of the heap.** Of 138 MB, the entries took 23. A histogram showed two parsed copies of the schema, with a million strings in equal table options.
- **The first profile had 55% of the agent's samples in the surveys,** because a table's size and the tables without a base had become searches through all segments. Both are now cached for each set (84a42057).

A cut no longer merges segments unless it has over 24 small ones: a merge can rewrite 16 MiB of them while the backup waits, and the next refresh does it anyway.

## What remains

A backup still sums the live bytes of each shared pack to plan repacking, which is the 9 ms by which it exceeds a point. A plain snapshot costs a lookup in each segment for each of its
files. The first cut after a start takes 0.3 to 0.4 CPU-s for the totals, besides parsing the segments.
