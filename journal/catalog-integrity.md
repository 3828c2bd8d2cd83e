# Rollback, corruption and a full store

## Problem

`CatalogIntegrityIT` and `FullRepositoryIT` against 632743b: after an older copy was put back, cleanup deleted a listed
backup from its cached state. One flipped bit in the newest record failed `list`, and deleting that record turned a
restorable backup into a running one. `verify` wrote to a replica. On a full tmpfs and above a MinIO quota, `expire` failed.

## Two objects per record

The newest record is the hard case, because its loss looks like the end of the log. With only a passive second copy, a
writer with a stale cache creates the missing key again, and an acknowledged commit is replaced. So both objects are
created with create-if-absent, a writer needs both, and a reader prefers the one that is written second.

That adds a PUT to each append. I first let `backup_started` return before its mirror, since a start promises nothing.
Seed 733 of `RepositoryDamageSimulationTest` then stopped all writers after one damaged object. My reading is that a stale
writer's start took the free key, and its process later took the real record for a fork. Every append now waits for its
mirror, and the seed passes.

| One append, median (90th percentile) | 632743b: 2 requests | Format 2: 3 requests |
| --- | --- | --- |
| Directory | 2.8 ms (6.7) | 6.5 ms (14.8) |
| MinIO on loopback | 46 ms (76) | 60 ms (108) |

This is one run of 200 consecutive appends, both versions at the same time, on 32 cores at a load average near 90. A
backup has two appends on its critical path.

Not built: sending the check of the predecessor beside the first PUT, which writes into an unmounted directory, and writing
both objects at once, after which a surviving copy no longer proves that its record won.

Manifests, segments and schema layers are written twice concurrently, which adds no round trip.

## Telling the others

Only a process that has seen a lost record knows of a whole rollback. Appending "fault" to the log would need no new
object, but while an operator is still copying files back it would take a real record's position. A witness outside the
log is harmless, and ends by itself when the record returns. If only `catalog/` is old, a root manifest without a record
shows it.

A checkpoint is now built from the store and not from memory. Otherwise an append that raced a rollback could publish the
lost state above the gap.

## What remains

- No store makes a deletion conditional on another object. A rollback between the check and the deletion costs that batch.
  The check after it stops all writers, and the repair marks the backups.
- A consistent older copy that no running process contradicts is a valid repository.
- If the copy is taken and put back within one running backup, with no record in between, the log is intact and that
  backup's packs have simply vanished. `verify` finds it.

## A full store

A reserve that is deleted for the record is enough for a file system. It is not for MinIO, which compares a quota with its
last scan: a bucket can be far above it, and then refuses even empty objects. `expire ID` therefore falls back to deleting
first. Readers learn of it without any write: the exhausted reserve makes them check the root manifests, which go first.
What a new backup could pin is exempt, because freeing space is what lets that backup start.

A failed backup's uploads were kept until the next commit, even after its expiry, so the most likely cause of a full
store could not be removed. Its expiry now releases them.

## Recognizing a copy

A replica holds the same bytes, heartbeats included, so only its address differs. The owner's records carry the URI and the
endpoint. The error is on the safe side: another path to the original is taken for a copy, and `verify` says so.

## A hold in the lost records

After a repair, retention resumed within seconds, and could expire a backup whose hold had been rolled back. Holding every
backup would need one `release` each, and pausing the schedules would stop backups too. The repair instead adds a policy that
keeps everything, which the rule for several managers already obeys, `status` reports, and `retention forget` removes.
