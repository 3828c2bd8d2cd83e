# A client's drop during `--replace` kept the grants

Found by an independent tester of restores. If a client dropped the new table during the import, a later table of that name
inherited its grants.

Cause: the guard is written before the tables are created, but `GrantGuards.DropListener` acted only on a fill record, which
exists later.

Fix: before it writes the guard, the manager sends the planned table IDs to every available node. The drop of such a table
removes the guard, and revokes the grants on the table and its planned views. An early fill record was rejected: during a
`--read-only` restore, another manager would act on it and remove the guard before the restore's own drop.

Cost: one call to each node. The IDs are in memory, so the fix needs one node that has not restarted since that call.

A table that a client creates just before the restore does [loses the saved grants as it is created](table-inherits-view-grants.md).

Without such a node, the drop kept the grants until the restore ended. Storing the IDs would not suffice, because a node applies drops before its plugin is attached.
But the guard is needed only until every member has applied the restore's drops. `RestoreGrants.removeGuardAfterDrops` now removes it then, at the start of the import,
and Cassandra revokes as usual from there on. That costs one more call to each node, and a second deletion of each guard.

Still open, if every node has restarted since the call:

- While the restore creates its schema, or if a member is unreachable when the import starts, the guard exists and the drop keeps the grants.
- A planned view has its grants before it exists, so a client's table that takes its name gets them.

The end of the restore retracts the grants that it wrote, but not those that a replaced table had, and a `--read-only` restore whose manager crashed has no end.

Test: `GrantLifecycleIT.dropDuringTheImportRevokesTheGrantsOfTheTableAndItsView`. `dropAfterARestartRevokesTheSavedGrants` shows the early removal and the retraction, and its last
assertion, on the view, is the expected failure.
