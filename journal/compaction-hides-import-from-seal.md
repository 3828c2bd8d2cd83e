# A compaction hid a small import from the seal

Found by an independent review of restarts. While no plugin ran, a small SSTable was imported and compacted with nine others. The base stayed valid,
so the restore lacked a row and had a deleted one.

`SstableBalance` accepted any input size between the removed files' sizes with and without their empty last chunk, 9 bytes each, because only the scanner of
leveled compaction counts that chunk. It now requires the size without the chunks. Accepting both sums would still admit an import of exactly their difference.

Cost: a table takes a new base if a leveled compaction read files above level 0 while no plugin ran.
Test: `SstableBalanceTest.detectsAnImportNoLargerThanTheEmptyChunks`.

Bases of 0.2.0 can be wrong for this reason, [a purged tombstone](purged-tombstone-hides-write.md) or [a replay](online-commit-log-replay.md). The seal's version is therefore 2.
The upgraded plugin refuses the old seal and starts a log with a new ID, in which no earlier base is valid. Test: `SealFileTest.refusesVersionOne`.

`SstableBalance` and its test were later [deleted](javaagent.md): a listed SSTable that is gone now always costs the base.
