# An included view was silently omitted

Found by an independent tester of the operator's tools. `backup --include shop.by_v --include shop.orders` was `restorable` without
the view or its base table, and `list --table shop.by_v` listed that backup.

Cause: a view is [saved only with its table](view-of-excluded-table.md), but the check of include globs and `list` matched the view's name alone.

Fix: such a view matches no include glob, so a manual backup fails and a scheduled one is `incomplete`. `list --table` requires the
base table too. Cost: it no longer lists a backup of 0.2.0 that holds only the view, which only `download` can use.

Tests: `TableSelectionIT.refusesBackupOfViewWithoutItsBaseTable` and `listsNoBackupThatExcludesTheBaseTableOfAView`.
