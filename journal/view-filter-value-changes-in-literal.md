# The value of a cast in a view's filter changed

Found by an independent tester of restores, in the unreleased fix that replaces casts and user functions by their values.

**How it showed.** With `c > (timestamp) -99999999999999`, the backup was `restorable` and the restored view had 1 of 2 rows.
An empty `int` became `null`, which failed the restore. A timestamp in year 33658 was refused.

**Cause.** We assumed that Cassandra's `toCQLLiteral` is exact. It omits a timestamp's era, and renders an empty value as `null`.

**Fix.** `FilterConverter` parses the literal again and compares the bytes. If they differ, it writes `blob_as_TYPE(0x...)` for a native type.
For another type it keeps the expression, which a restore refuses unless the target has the keyspace.

**Cost.** One parse for each such value.

**Test.** Three cases of `AlteredSchemaIT.viewFiltersSelectTheSameRows`, which repeat the tester's.
