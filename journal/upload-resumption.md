# Resuming uploads

## Problem

A replaced node uploads for nine hours. Its agent can be killed, lose its state, or outlast the backup, and must not upload
again what is stored, not even within a 200 GB file.

## Options

Only the last was built.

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

## Wrong guess

The first version ended an attempt at the backup's deadline. A first backup outlasts any hourly deadline, and coverage may
need the node. An attempt now ends when no manager has called for five minutes, and the node drops the pins of a dead
agent after one minute.
