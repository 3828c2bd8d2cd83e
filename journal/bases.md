# Bases and the agent's side of a cut

## Problem

A cut references objects that were written before its backup began: bases under upload sessions, bases that earlier
backups stored as fallbacks, and runs. Any of them can have been deleted, archived or found damaged, and the agent's
record of them can be old or lost. The checks must not add store round trips to a backup that should take a second.

## The saved state is only a candidate

Nothing in the background has to be right about what exists. Each cut checks three things again:

| Check | When | Cost |
| --- | --- | --- |
| The backup's own pins protect each object, and none is recorded as damaged | Before the cut | No request: the agent caches the manifests that it has read or written |
| The table's generation is unchanged | In the cut, by the plugin | None |
| The listing has each object, long enough and not archived | Concurrently with the cut and the upload of the log's tail | One round trip |

So the checkpoint needs no sync, and an old one is as safe as none. It is a node manifest with only a log ID and
segments, because a base is described by its own `TABLE_BASE` entry. If one of its segments is unreadable, all of it is
dropped: nothing tells which bases had entries there, and a base without one SSTable would restore without an error.

The serial round trips of a cut are the tail, then the manifest. A table that falls back and has changed adds one,
because its upload follows the listing. A plain backup read its manifests one after the other, and only then listed;
now the cached copies start the listing, and the reads only confirm them.

## When the listing lacks an object

| Option | Result |
| --- | --- |
| List before the cut | Not built. Every backup would pay a round trip for a rare fault |
| Answer `StartAttempt` only after the listing and the tail | Not built. The barrier and the schema capture would no longer overlap them |
| Take a second snapshot inside the attempt | Wrong. The manager may have read its barrier, and the new files could have a later epoch |
| Discard those bases and fail the attempt (chosen) | The manager repeats it after 250 ms, as for any lost attempt, with a new barrier |

The same path handles a log that ends between the cut and the upload of its tail.

## A fallback is a plain table in its own manifest

Its `TABLE_BASE` entry is stored, but is dead in that manifest. A backup without any reused base therefore has the old
format, and neither waits for the log nor fails with it. A segment with only such entries is unreferenced; the next cut
writes it again from the local cache, as it does any segment that the listing lacks.

## Renewal

The design renewed only old bases that have log. An idle table's base would then retain every run since it was pinned.
Advancing its `replay_from` needs a proof that no run has a record of the table, and a rewritten entry. A renewal writes
the same entry, uploads nothing else for an unchanged table, and needs no proof. So every base is renewed by age. With
daily bases this will upload an idle table's compaction output once a day.

Each renewal lists the repository, so tables are renewed in 12 slots for each `base_age`, not continuously. The slot
depends on the random generation, which keeps the replicas of a table apart. A pause stops renewals but not the log, so
a base is discarded at 24 times `base_age`, which bounds the runs that are retained.

A refresh passes all other saved entries to the upload as unchanged. Segments are then merged in the background, and
a cut rarely has any to merge. It adopts no pack copies, because no pin protects the manifest that reserved them.

My first version limited a refresh to 3 of the 16 workers. But a paced worker holds a pack buffer for seconds, and a node
with many SSTables has only two of those. Refreshes now have their own readers, encoders and buffers.

It also ran one refresh at a time. A large renewal is paced to take 15 minutes or more, and during that time a new
table got no base and a counter table's SSTables were left to the cut. Missing bases, renewals and ineligible tables now
have a task each. They replace a table's entries only as a whole, so their order cannot mix two bases. I found both by reading.

A cut that falls back cancels the refreshes of the same tables. It first did so before its upload, to save bytes. But after a
gap the backup goes on without the node within 2 s and ends that upload. Backups more frequent than a refresh's duration
thus kept the node without bases, and out of every backup. The cut now cancels them after its upload, and until then both upload.

## A table that fails

A refresh is one snapshot and one upload, so one unreadable table failed its batch of up to 1,024. The next try chose the same
batch, and no table of the node got a base again.

| Option | Verdict |
| --- | --- |
| Skip the table inside the snapshot and the upload | Not built: every failure in the plugin and the uploader would have to name its table, and packs mix tables |
| Retry each table of a failed batch alone | A store outage fails every batch, and would then cost one listing for each table |
| Bisect the last failed batch, and retry a table that fails alone after all others (chosen) | At most 12 refreshes isolate one table of 1,024. An outage isolates one healthy table for each 11 failures |

The three tasks and `ConfigureLog` each sent every base to the plugin, which takes 46 ms at 9,000 tables. Now only the task for missing
bases polls. The others use its answer for two poll intervals while the saved state is the same, and ask for themselves when that task is busy.
An old answer is safe, because a cut compares the generations again.

## Directories within a session

A listing is serial within a prefix, at 1,000 keys a request. A run every 2 s makes at least 5,400 objects an hour, and a
session that holds one long-lived SSTable would be listed, with the runs of every retained backup, for as long as that
SSTable exists. Bases are therefore under `bases/`, and runs under `log-N/` with 300 packs and segments each. A cut lists
only the directories that it needs, 32 at a time. These figures are computed, not measured.

A backup's or a session's own packs share one directory, so the first backup of a 3 TB node has about 190 pages. The caller knows which
keys it expects, and now splits the listing after every 900th with `start-after`: 7 rounds of requests by calculation. New directories for packs would
not have helped the backups that exist. The number of requests still follows the stored objects, because nothing else shows that one was deleted or archived.
Recovery points do not list.

## The agent's own time in a cut

`BaseFixture`, temporarily changed to 9,000 tables with 37,000 SSTables, a store in memory, one run each on a machine with
a load of about 70 on 32 cores. The time runs from the attempt's start to its manifest, and includes the model plugin.

| | Median of 12 cuts |
| --- | --- |
| First version | 466 ms |
| Known handles are pruned only when they are twice the reused entries | 348 ms |

Saving the new state is a further 305 of the attempt thread's 947 samples. It is inside both figures, but now follows the
upload's completion, so the manifest does not wait for it. The rest is flat and linear in the entries: the reuse index, two
passes that check each base's packs, and the manifest. Removing it needs an index that is kept between cuts.

### On a real node

One node had 9,000 tables and 5,000 Zipf writes a second to 4,000 of them, with MinIO on the same machine and a backup every 5 s
(`bench ring backups --no-schema-changes`, 1ea3c40). At a load average of 30 on 32 cores, the manager took 0.57 s at the median (0.42 to 0.94, 30 backups). The agent made about
12 requests for one, and a later node manifest had under 5 KB. A cut took about 290 ms of processor time in the agent, 100 ms in the plugin and 30 ms in the manager's thread.

When that node was idle and took a recovery point every 30 s (a03a4db), MinIO's trace of two minutes showed 4 requests a minute for its objects: two
writes of a manifest, and the manager's reads of them.

`SavedState` rebuilt its map of bases for each use. Deriving it once (588ebc6) took the samples in that class from 2,497 to 1,424 and 1,733, in runs before and after
the control. The whole cut's gain is not shown: 330 and 520 ms against 420 ms, while the load average varied from 45 to 80 and the node's files grew.

**A cut's processor time is still linear in the entries.** The profile has about twenty passes over them: the reuse index 24%, the upload
22%, the manifest and header check 18%, and saving the state 18%. Caching the last cut's result was not built, because a schema change every few seconds alters some base's entry in every
cut. The remedy is to keep each segment's packs, sizes and headers for its set of live entries, and to pass over segments.
