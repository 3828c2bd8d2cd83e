# A view whose filter calls a replaced function restored with other rows

**Found by** an independent tester of the fixes of 0.3.0.

**How it shows.** The filter is `c = increment(1)`, and `CREATE OR REPLACE` changes the function. The source's view has the row with `c = 2`,
and the restored one that with `c = 3`. The base table is right.

**Cause.** `FilterConverter` evaluates the function's current body. Cassandra stores only the filter's text, and keeps the earlier result in memory.

**Fix.** By Cassandra's source, a node evaluates the text again when it restarts. So replicas can disagree, and no filter describes the view's rows.
If the [metadata log](view-filter-with-swapped-fields.md) has a `CREATE FUNCTION` of that name, or a rename in one of the function's types, after the view's creation,
the backup is `incomplete` with `definition_rejected`. A restore or download is refused unless it excludes the view.

**Rejected.** Reporting every view whose filter calls a user function, although few functions are ever replaced.

**Cost.** A new overload counts as a change too. Creating the view again ends the report.

**Test.** `AlteredSchemaIT.viewWhoseFunctionWasReplacedIsRefused`. It replaces an expected failure that accepted only the same rows.
