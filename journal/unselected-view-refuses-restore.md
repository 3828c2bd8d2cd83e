# A view outside a backup's globs refused its restore

Found by an independent tester. After a field of a view's filter was renamed, a backup of only the base table was `restorable`, but its
restore was refused. The reason of a full backup named the view `table_view`.

Cause: a restore creates all views of a table, but the backup recorded only the rejections of selected definitions. The validator uses placeholder names.

Fix: the backup also records the rejected views of its tables, as problems that do not prevent a restore. The restore skips those with a warning.
The reason has the view's name. Skipping every unselected view was rejected: `--replace` from a backup of one table would lose its views.
Backups of 0.2.0 record no rejections, and still need `--exclude`.

Test: `TableSelectionIT.restoresBackupThatDoesNotSelectARejectedView`.
