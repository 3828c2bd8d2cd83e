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
