# A view whose filter calls a replaced function restores with other rows (open)

**Found by** an independent tester of the fixes of 0.3.0.

**How it shows.** The filter is `c = increment(1)`, and `CREATE OR REPLACE` changes the function. The source's view has the row with `c = 2`,
and the restored one that with `c = 3`. The base table is right.

**Cause.** `FilterConverter` evaluates the function's current body. Cassandra stores only the filter's text, and keeps the earlier result in memory.

**Not fixed.** By Cassandra's source, a node evaluates the text again when it restarts, and the schema has no earlier body. So replicas can
disagree, and no filter describes the view's rows. What is left to try is to report every view whose filter calls a user function as
`definition_rejected`. That would make all backups of such a view `incomplete`, although few functions are ever replaced. Workaround: create the view again.

**Test.** `AlteredSchemaIT.viewWhoseFunctionWasReplacedHasTheSameRows`, which is expected to fail.
