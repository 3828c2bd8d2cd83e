# The last points with lost rows expired

An independent tester of retention and adoption reproduced it. A sole replica lost its files. The held backup had 100 of 1,000 rows, and the points with all of them left the window.

**Cause.** `RecoveryRules.applyLosses` held only backups, and only once a backup reported the loss.

**Fix.** A series that pins a backup of `data_lost` cannot expire. No series leaves the window while the newest point reports a loss that no backup has.
`status` finds the last point before the loss by binary search, and names it. A hold on the points was rejected: it would need a second `release`.

**Cost and limits.** The window grows from the loss to the next backup. While `data_lost` is open, `status` lists those series and reads about log2(n) entries.

**Test.** `RecoveryRulesTest.lastPointBeforeALossIsKeptAndNamedUntilItsBackupIsReleased`.
