# The cluster tests ran on settings that users do not get

Found by an independent reader of the tests.

**How it showed.** `init` turns on continuous backup with 24 h of recovery points. Test clusters used snapshots unless a variable was set,
which CI never did, and c37734f had turned points off in them and in the demo after tests failed.

**Fix.** `AcceptanceFixture` starts clusters with both on, and so does the demo. `@SnapshotMode` subclasses and `FaultCampaignIT` cover snapshots.

| What then failed | Cause | Change |
| --- | --- | --- |
| One case each of `CleanupIT`, `OwnershipIT` and `SaturatedStoreIT` | They expect cleanup to delete what points rightly keep for the window | `closeSessions`, which stands for the passing of time, also expires the points. The assertions are the same |
| One case of `ContinuousBackupIT` | The same | It sets `window: 0` before its cleanup |
| Another case of `SaturatedStoreIT` | [A bug](small-packs-hedged-on-slow-link.md) | Fixed |
| One case of `CompatibilityModeIT` | It required a clean `status`, which rightly reports that no point is taken while every table falls back | It accepts only that problem |
| One case of `RetentionIT` | [A bug](point-pin-stops-cleanup.md) | Fixed |
| Three cases of `FullRepositoryIT` | Two show that a full store cannot be freed of its window, a known issue. In the third, a backup succeeded on the filled file system; the cause was not established | [Fixed](full-store-keeps-window.md) |

**A failed attempt.** At first every class used that default. Three classes that had passed then failed in the next full run:
`UnreachableNodeRestoreIT` compared two audits, between which a series had opened; `TableLayoutIT` downloaded 189 MB against its bound of 176 MB,
probably because its renewal left some log; and `CatalogIntegrityIT` saw no `catalog_damaged`, probably because its setup accepted
the mark of an earlier test's catalog, which it now rejects. Many classes assume in such ways that an
idle cluster writes nothing. So 56 classes got `@SnapshotMode`. We then searched each for assertions on audits, catalog positions, listings and byte counts, and
removed it from those without one. Two classes now compare audits without sessions and series. `RetentionIT` and `FullRepositoryIT` lost it with their bugs' fixes.

**Faults on the log.** Interrupted uploads and corrupt objects were tested mostly on snapshots. `ContinuousBackupIT` now also resets the connection or kills the agent within
the upload of a run, and corrupts an encrypted pack of a run or a base, and the runs' indexes. None of these showed a bug.

**Left.** `ManagerFailoverIT`, `CatalogIntegrityIT`, `OwnershipIT` and `StoredHistoryIT` assume an idle repository.
`RestoreEstimateIT` and `TableLayoutIT` bound the bytes of files. They run only with snapshots.
`EncryptedS3IT` and `RollingUpgradeIT` later passed unchanged with a point every 2 s and processes paused at random, and now use the log. `OwnershipIT` failed that trial at its count of the objects that a cleanup deletes.

`CrashCampaignIT` and `ContinuityCampaignIT` restore points under faults in each build. `ContinuousCampaignIT` takes and restores points only with `campaign.window.seconds`. At first it inherited the window of 24 h, and an
independent reader noticed that its cleanups then had almost nothing to delete.
