# Reading the commit log

Continuous backup needs every mutation up to a cut, from inside a running node, without delaying a write.

## No sync

A prototype synced the commit log at each cut and read the files. The sync took half of a cut's median time and 2.6 s of
its maximum. Without one, 45 to 50 of 50 cuts lacked an acknowledged write in each mode. The plan was `sync(false)`, and
`sync(true)` for direct I/O. Cassandra's source ruled that out before it was tried:

- `sync(false)` needs the segment's monitor, which Cassandra holds during its own `fsync`.
- An encrypted segment allocates a thread-local heap buffer of the segment's size in every thread that syncs it.
- A sync that fails on our thread hides the error from `commit_failure_policy`, and an interrupt closes Cassandra's channel.

Instead, the reader takes the segment's allocation offset and awaits a barrier on its `appendOrder`. Every entry before that
offset is then complete in memory. A mapped segment is read through its link. Any other open segment is copied from
Cassandra's buffer, 256 KiB at a time, and a closed one from its file. So a cut is only a position.

The copy needs the monitor, because Cassandra frees the buffer under it. So with direct, compressed or encrypted segments a
read can wait for Cassandra's own sync. The longest reads during writes took 111, 241 and 564 to 781 ms for those three, and
136 to 166 ms with mapped segments; I did not separate that wait from decoding and scheduling. The other price is
reflection on four fields, in `PrivateFields`.

## Sync markers are skipped, not interpreted

Without a sync, a marker can be unwritten or half written. My first rule was "eight bytes that are no valid entry header".
It is wrong for compressed and encrypted segments: their buffers are reused without being cleared, and the marker is written
only to the file, so its slot can hold an earlier segment's valid entry header. The rule is now "eight bytes at which no
entry with both valid checksums starts, followed by an entry or the end". An entry is longer than a marker, so a damaged one
cannot pass. The end comes from Cassandra's segment object, so padding is never parsed and a short file is always an error.

The property tests and the source showed three problems in Cassandra's decoders:

| Problem | Remedy |
| --- | --- |
| The bit flip test hung. `DeflateCompressor` loops forever if a stream ends before its input does | `Inflater` directly |
| A segment's header omits the encryption chunk length, and its reader assumes 64 KiB | The node's own encryption context |
| `SnappyCompressor` passes its output to native code without comparing lengths | The length is compared first |

A compressed section is one block of up to a segment's size. Its input is mapped and its output is off the heap, so one
section needs at most 32 MiB by default instead of 64. A streaming decoder for each compressor would need less, for much more code.

## Polling loses segments

The prototype linked segments every 100 ms and lost none in 56 drops. But each dropped table ends a segment, and with polling
alone the first `DROP KEYSPACE` of 12 tables lost one. Cassandra calls `get()` on a segment's future in the public map
`CommitLogArchiver.archivePending` before it deletes the file. The plugin puts a future there for each of the next four
segments, which links the active ones. An operator's `archive_command` replaces that future; then polling remains, and a miss
is a gap.

## Splitting mutations

Updates have no length. Cassandra's deserializer allocates every cell, and misreads a dropped column whose name a key column
has taken. `UpdateSkipper` only skips, and the last update of a mutation is not parsed at all. All updates of a mutation
start with the same key, which checks each boundary, so that a wrong definition ends the log instead of returning an excluded
table's bytes. A table can be created again with its old ID and another name, so the update's epoch selects the definition.
A write that races a drop is logged after it, so a dropped definition is kept a minute longer than the drop's position.

## CPU

CPU seconds of the plugin's call threads per GB of raw log, including the socket write. One node with stock JVM options,
600,000 updates of 333 bytes in 50 tables. "Backlog" is the range of three passes over the retained log, 1 or 2 GB each.
"Live" read every 100 ms during the writes, 200 MB in a JVM that had just started. The machine had a load of about 40 on 32
cores, and two runs of the same code differed by 25%. The harness was temporary.

The roofline on that machine is **0.6**: cached read 0.23, two checksums per entry 0.20, one copy 0.04, socket write 0.13.

| Segment | First version, backlog | Change | Backlog | Live |
| --- | --- | --- | --- | --- |
| Mapped | 2.0 to 2.4 | No wrapper objects per record | 1.7 to 2.0 | 4.1 |
| Mapped, three tables per mutation | 3.0 to 3.6 | Also cached definitions | 2.7 to 3.5 | 9.1 |
| Direct | 2.1 to 2.5 | Not measured again | | 4.1 |
| LZ4 | 2.1 to 2.4 | Not measured again | | 4.8 |
| Encrypted | 4.2 to 5.9, with the first two changes | The node's cached key | 2.9 to 3.1 | 3.6 |

Only the last gain exceeds the noise: Cassandra's header reader loads the keystore and derives the key for each segment. The
first two changes removed the top entries of their profiles. I expected the socket to dominate, but it had a tenth of the
samples. The rest was spread over two hash lookups per record, varints, the allocation of the response, and copies between
heap and direct buffers. The reader is at about three times the roofline. At 17 MB/s, the rate of 50,000 writes a second, that is
0.03 to 0.07 core, so I stopped. The maintenance thread used 0.3% of a core.
