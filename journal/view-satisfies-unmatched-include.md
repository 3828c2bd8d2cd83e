# `restore --include 'shop.*'` completed without any table of `shop`

**Found by** an independent tester who checked a record of clients' requests. The backup had selected only `logs.*`. With a second glob or `--roles`, the restore completed without a warning, if `shop` had a view.

**Cause.** A backup's schema has every view. `SourceSelection` took a view for a match if the request selected its base table, without asking whether the backup had saved that table.

**Fix.** It asks both, so the glob is refused as matching no table.

**Test.** `RestorePlannerTest.viewOfATableThatTheBackupLacksMatchesNoInclude`.

**Cost.** None.
