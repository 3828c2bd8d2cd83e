# Resuming uploads

## Problem

A replaced node uploads for nine hours. Its agent can be killed or outlast the backup, and must not upload
again what is stored, not even within a 200 GB file.

## Options

Only the last was built at first. [A listed pack is not a stored pack](#a-listed-pack-is-not-a-stored-pack) revises it.

| Option | Why not |
| --- | --- |
| A local journal of stored extents | An agent with old or empty state must trust only the repository |
| A partial manifest, written when the backup is aborted | A dead agent cannot write one |
| A checkpoint object every few packs | More requests on the fault-free path, and the packs since the last one are lost |
| An index at the end of each pack | Chosen. It costs about 60 bytes per extent, and one GET per pack only when the local cache is lost |

The catalog retains the whole prefix of an unfinished upload until the node's next commit, so nothing has to be listed or
written when a backup ends.

## One mechanism

For each range of a changed entry, the uploader asks whether a permitted, existing pack holds that fingerprint and offset.
That one question covers a restart, a failed backup, a repeated snapshot, a rewritten `Statistics.db`, a vanished pack and
repacking: a sparse pack is simply treated as absent. `UploadPropertiesTest` mixes such events at random, deletes whatever the
manifest does not declare, and compares every restored byte.

Cassandra's digest covers the whole `Data.db`, which would force a resumed upload to read the stored part again. Each
extent carries its CRC-32 instead, and they are combined arithmetically. That also lets eight workers read one file.

A file's attributes are compared after each read, before the extent enters a pack's index. Otherwise a `Summary.db` that
is rewritten in place could leave new bytes under an old fingerprint.

## Result

`GeneratedNodeIT` with `-Ddensity.largeFileBytes=200000000000`: a real agent process, a generated sparse file, and a
directory repository on tmpfs whose zero pages a script released. The agent was killed after a tenth.

| | |
| --- | --- |
| Stored by both processes together | 200,002,778,364 bytes, so no pack twice |
| Time and CPU of the resumed upload | 108 s, 365 CPU s |
| Peak resident | 183 MiB |
| Restored bytes | All equal to the source |

`InterruptedUploadIT` repeats this on a real node with a 50 MiB SSTable, with the state directory deleted and a cleanup in
between. It found that cancelling a cluster's first backup while no agent answers retained nothing.

## A listed pack is not a stored pack

At 883ab03, 120 nodes backed up to a saturated, distributed MinIO. One pack's write ended with an unknown outcome. The next
backup found the pack in its listing, reused it and was `restorable`, and the pack did not exist. We had assumed that a PUT is
atomic for every observer. An aborted one can reach enough drives to be listed, and too few to last. Pack copies had the same
fault, and every backup's start aborts the copy in progress.

| Proof of a write | Result |
| --- | --- |
| The listing | Wrong, as above |
| A read of the pack | Not built. Of 157 such objects in 2,000 aborted writes, 72 passed one read |
| An empty marker object after each pack | Not built. It survives a lost disk, but doubles the PUTs, most of all on a saturated store |
| Each pack's index names the earlier acknowledged packs | Not built. It changes the format, and never covers the last packs or a single copy |
| The locally cached index, written after the acknowledgement | Chosen. It removes the code that read indexes from the store |

The objection to local state was that it may be old. But an acknowledgement stays true, since no key is written twice, and
the listing still shows whether the pack has been deleted since. The price is that an agent that loses its state repeats its
unfinished upload, and `InterruptedUploadIT` now keeps the state. Records are not synced, so a power loss costs the last packs.

Two things were harmless only while the cache decided nothing:

- 883ab03 cached most indexes before the PUT. Records therefore have a new file name, and the old files are deleted.
- Each backup deleted every cached index outside its own scope, including those of a concurrent nine-hour upload. A record
  now stays until a base manifest references its pack, or for seven days.

### The flaky test

`UploaderTest.resumesOnlyALargerImage` let two PUTs succeed, meaning the pack and the segment. Format 2 added the segment's
copy, and all three are concurrent. In 300 repetitions at 883ab03 on a loaded machine, the segment and its copy won 64 times;
exactly those runs read the image again, which is correct. The test now rejects the manifest by its kind. The fixture also waits
for the workers of a failed upload, which could otherwise write a record after the next backup had looked for it.

## Wrong guess

The first version ended an attempt at the backup's deadline. A first backup outlasts any hourly deadline, and coverage may
need the node. An attempt now ends when no manager has called for five minutes, and the node drops the pins of a dead
agent after one minute.
