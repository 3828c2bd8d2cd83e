# A view whose filter's fields swapped their names restores with other rows (open)

Found by an independent tester of the core.

**How it shows.** The filter is `c = {a: 1, b: 2}`, and `ALTER TYPE` swaps `a` and `b`. The backup is `restorable`, and the restored view has the other row of its base table.

**Cause.** Cassandra keeps the filter's text with the old names, and `FilterConverter` resolves them in the current type.

**Not fixed.** The schema has no earlier names, as with a [replaced function](view-filter-with-replaced-function.md). The metadata log has the
`ALTER TYPE`, so the plugin could follow it; that was not tried. Workaround: create the view again.

**Test.** `AlteredSchemaIT.viewWhoseFilterFieldsSwappedNamesHasTheSameRows`, which is expected to fail.
