# A rollback during a backup left it restorable without its packs

**Found by** a review of the code, and reproduced by an independent tester of repositories, who removed the packs that a
running backup had stored. No catalog record was lost, so nothing noticed.

**Cause.** The only listing preceded the upload, and each node manifest was read back long before the commit.

**Fix.** The agent [lists after it has written its manifest](points-reference-lost-object.md), and the next attempt uploads what
is missing. A later rollback that takes a pack also takes the manifest, which is newer. So just before the commit, the manager reads one byte
of each node manifest, schema layer and role copy, and fails the backup with `repository_error` if one is gone.

No store can make the commit conditional on other objects. A rollback between that check and the commit takes the root
manifest: `RepositoryMonitor` marks such a backup within a minute, and a point checks its root after its entry.

**Cost.** One read for each node and schema layer, 16 at a time.

**Tests.** `LostObjectIT.backupUploadsAgainWhatTheStoreLosesWhileItRuns`, `LostMetadataTest`.
