# A restore into an empty table ignored its view's tombstones

**Found by** an independent tester of the operator's tools. Clients deleted every row, and compaction purged the table before its view. The restore was `completed`,
and the view had 0 of 200 rows.

**Cause.** `TableInspector` looked only at the table. The view's tombstones were newer than the restored rows.

**Fix.** The data of a view counts as its table's, so the restore is refused and names `--replace`. Truncating the view was rejected, because clients may be writing.

**Test.** `RestoredSchemaStateIT.tableWhoseViewHasTombstonesIsNotFilled`.
