# Dropping a restored table revoked another table's grants

Found by an independent tester of the fix for [drops during a restore](drop-during-replace-grants.md), which caused it. No release had it.

**How it showed.** After a restore, a client dropped a view, created a table with its name, and granted access to it. Dropping the former base table revoked those grants.

**Cause.** The plugin's watch of a restored table outlasts the restore, and revoked the grants of each planned view by name.

**Fix.** It skips a view's name that a table or view has at the drop. There is no cost.

**Test.** `GrantLifecycleIT.dropOfARestoredTableKeepsTheGrantsOfATableWithItsFormerViewsName`.
