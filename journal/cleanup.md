# Cleanup that costs what changed

## Problem

The design's rule is that an object may go when no retained backup references it. Read literally, that means reading
every retained manifest (86,400 at 120 nodes and 720 backups) and listing every object, once an hour. The target is that
cleanup after one expiry costs what changed.

## The argument

A backup references only its own objects and those of the backups that it pinned. So the backups that reference one
object are connected by pins. Walk from an expired backup along pins, through other expired backups, and stop at each
retained one. If *any* retained backup references one of the expired backup's objects, one of these nearest ones does.
In an ordinary history they are the previous and the next backup.

The catalog keeps that graph (`ReuseGraph`) and the set of backups that have changed since the last cleanup. Both follow
from records that exist anyway, so nothing rests on what an agent reports about its reuse. Reference counts were
rejected without being built: they are mutable state, which a paused cleanup could apply twice.

## Measurements

Both variants are in the product, since the full one is needed for late writes. `schemafence bench density` generates 120
nodes with 198,000 live packs each, and 720 backups that each replace 3.3% of them: 593 million objects. The catalog and
manifests are real files. The packs exist only in listings, and requests are counted as S3 would need them. Times are from
one run on an idle 8-core machine with a 512 MB heap, without network latency.

| Cleanup | Deleted objects | Requests | Time |
| --- | --- | --- | --- |
| After a backup in the middle expires | 121 | 1,328 | 1.7 s |
| After the oldest expires | 792,241 | 25,087 | 3.4 s |
| Full | 0 | 679,561 | 44 s |

The second row is the worst case: the oldest backup is the first one, and listing its own directories, 198 pages per node,
is 95% of the requests. That listing is what finds writes that landed after the backup ended.

A write can also land after its backup's last listing. Only a full cleanup finds that, so one runs after every N backups
with N retained. That adds about 940 requests per backup here, whatever N is. For the same reason the state remembers the
last 2,000 removed backups, since an object of an unknown writer is kept.

The same benchmark showed that `verify`, and every backup, listed all 4.9 million retained objects of a node. Listing only
the referenced prefixes cut `verify` from 600,001 requests to 32,521.

## Mistakes on the way

- **A partial upload is not part of its backup.** My first graph had one vertex per backup. Backup B is committed without
  a slow node, and C and D both reuse what that node uploaded under B's prefix. When C expires, the walk stops at the
  retained B, which does not reference those objects, and never reaches D. Partial uploads are now vertices of their own
  that never end a walk. I found this on paper. Put back as a mutation, it loses data in 1 of 1,000 simulation seeds.
- **Quadratic state.** While a node stays down, every backup pins all earlier partial uploads: 260,000 IDs in each
  checkpoint after 720 backups. Groups that share an upload are now merged, which changes no walk and is linear.
- **Sizes are expensive.** A manifest names packs by bitmap, without sizes. Reporting the freed bytes exactly would take a
  request per deleted object, a thousand times the cost of deleting them. Cleanup lists a bounded amount and reports how
  many objects it did not measure.

Manifests are deleted after the objects that they name, and root manifests last. An expired backup's missing manifest
therefore means that this part is done, and an interrupted cleanup needs no progress record.
