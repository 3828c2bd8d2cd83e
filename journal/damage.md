# Damage across backups

Backups share packs, but at 632743b only `verify` recorded damage, and only for the backup that it read. In `DamageIT` a
second backup with the same deleted pack stayed `restorable`, and a restore, a download, a backup and a cleanup that each
met a missing object marked nothing.

Every finder now passes keys to `DamageRecorder`, which reads them again and marks all backups in one record. Reports are
only hints, so a wrong one from an agent cannot mark a backup.

| Option | Why not, or why |
| --- | --- |
| Mark the backups that the reuse graph connects | Marks backups that no longer use the object, and names no table |
| Test each node manifest's bitmap of objects | Exact for a missing pack, but names no table, and one corrupt byte would cost all tables of its pack |
| Scan the segments of the affected nodes, and check the suspect extents | Chosen, and the only one built. A shared segment is read once |

- The catalog keeps one key and the bounded table globs for each backup. A restore scans again for the exact tables and
  nodes, so widening a glob refuses no restore by ID.
- A running backup may already have reused the object. Its commit scans for the keys recorded since its start, inside the
  append, and the same record marks it.
- A backup records what its agents missed before it commits: the next backup reuses this one and would never notice.
- One record lists all corrupt objects, but at most 10,000 missing ones. Agents see missing objects in their listing anyway.
- A lost segment or node manifest hides which tables it held, so it counts for all tables of that node.

The scan reads every entry of the affected nodes. If all nodes lose objects, a manager's work does grow with nodes times
tables for that one scan. It has not been measured on a large repository.

## Archived objects

Behind a proxy that imitated a lifecycle transition to `GLACIER`, 883ab03 reused an archived pack. The backup was
`restorable`, passed `verify` and did not restore: reuse and `verify` took a listed object for a readable one, and the
read's 403 `InvalidObjectState` was classified as missing permissions.

- That error is now a missing object with its own message, so the existing paths record it and read another replica. A new
  status would have needed a format change, for the same remedy: bring the object back, and verify.
- Catalog keys are excepted. A repair could otherwise continue the log without records that can be recovered.
- A temporarily restored object keeps its class in listings. So reuse, including that of schema layers, goes by the class
  alone, while `verify` and `repository repair` read one byte of each archived object. With the class alone they could never
  clear the damage.
- The archive tiers of Intelligent-Tiering do not appear in listings. Finding them would take a HEAD for each pack in each
  backup, about 200,000 for a node of 3.3 TB, so only reads find them. Nothing here was run against AWS.
