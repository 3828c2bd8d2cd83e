# An audit replaces the listings of each backup

## The problem

Version 0.3.0 listed a node's needed objects twice for each backup, once for each point and once for each refresh of bases.

| Measurement of 6981cac | Result |
| --- | --- |
| One node with 198,000 packs in one directory, on MinIO | 74 to 194 s a backup; 221 requests and 50 to 70 MB of XML for each listing |
| 120 nodes | 18,700 of 43,300 requests were listings, and the first was half of a node's time until its upload was done |
| 400 TB, calculated | $21,900 a month |

An acknowledged write is durable, and a listing says nothing about the next second. So the listings bought two things: a short time until a deleted
object is noticed, and the proof that a rollback has removed nothing ([rollback-during-backup.md](rollback-during-backup.md)). Only the second must precede a commit.

## Options

| Option | Result |
| --- | --- |
| Smaller directories, and the same listings | Removes MinIO's penalty for concurrent pages of one directory, and none of the cost |
| Check the new objects only | Wrong. A rollback can take packs that an earlier point has checked, on all replicas at once |
| Check the new objects and the previous manifest, and report that manifest as damage | Wrong. No backup needs that manifest, so the manager commits. Its loss must make the agent list everything before it answers |
| A cursor that each backup advances by its share of 32 pages | On a large node, 32 pages guarantee nothing more than none, and cost their parsing at every point. A node is listed whole or not at all |
| **Inventory, witness and background passes** (b5c88074) | Chosen. [The manual](../docs/lost-objects.md) has the rules |

## The witness

The first formulation was "objects written since the last check, and the previous manifest". It has three gaps:

- After a start there is no previous manifest. A rollback between the first listing and the first manifest would go unnoticed. Listing again after that
  manifest is correct, but it happens after the root is written, where a slow node can no longer be left out. So the agent writes one byte first.
- A backup and a point overlap. If the older manifest is audited last, it must not replace the newer one.
- A listing in the background can begin before the write of an object that it then lacks.

One rule covers them: an observation verifies an object if it began after a witness was acknowledged whose write began after the object's had ended.
A counter in the wrapper of the store orders those events. `AuditPropertiesTest` runs random histories with rollbacks between any two requests, and fails if the
witnesses are ignored.

The audit first returned at its first loss. But the manager reads each reported object again, and commits if it finds all of them, as it does for a truncated
trailer or a temporarily restored archive. A false report would then have hidden the rest of a rollback. It now always completes.

## What went wrong

- **Keys that only some attempts need** (found in review, fixed in 84a42057). A pass covered what was referenced since the previous one, but a verified key stayed trusted for two hours. An hourly
  schedule's pack could be deleted after its one pass, and be reused. Passes now cover two hours of references, and any other key loses its verification.
- **An early audit dropped findings** that no manager had recorded yet (same review).
- **Archive tiers.** The S3 store remembers 65,536 reads of old `INTELLIGENT_TIERING` objects, so each pass would have read a large node's packs again: $20,000 a month, calculated.
- A missing witness made the audit list the node twice, because the check of the objects raced with the invalidation. The test counts the listings.

## Gain

| | 6981cac | Now |
| --- | --- | --- |
| Listing requests of a backup, a point and a refresh, with 198,000 packs | 442, 221, 221 | 0 |
| Requests of the audit | | 3 reads of one byte, and a `HEAD` for each new object, in one round |
| Listings for 400 TB, a month, calculated | $21,900 | $260 with full directories |

[segment-totals.md](segment-totals.md) has the times of the large node.

## Checks on real nodes

| Check | Result |
| --- | --- |
| `AuditIT`: no budget, rollbacks with and without an agent's restart, a loss during a backup, the background pass, a late pass | Passes |
| 29 rollbacks before or during backups of three nodes without a budget | 3 backups failed for a lost root, and 26 passed `verify --read-data` |
| `CatalogIntegrityIT` and `DamageIT` without a budget | The tests of rollbacks pass. `backupThatMissesAPackMarksEveryBackup` fails, which is the changed promise |
| `LostObjectIT` without a budget (49b9955c) | Passes, in one run |
| A repository and an agent's state of 6981cac | The first backup uploads nothing. After `cleanup --full`, an old backup, a new one and a point verify and restore equal rows |

## What remains

A pass reads one page for each directory with a needed object. If each pack is replaced with a probability of 3% an hour, a directory keeps one for 230 hours, so a node
needs about 1,400 directories: $1,800 a month. Real compaction replaces young files first, and was not measured. Reading the sparse directories' objects singly saves only a
fifth. What would bound it is a listing that starts at a needed directory and continues through its neighbors. That needs a start key in `ObjectStore.list`. It would also list what only older backups need: with 720 hourly ones,
22 times the node's objects, or 4,400 pages. So it was not built.
