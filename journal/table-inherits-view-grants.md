# A client's table kept the grants of a planned view

Found by an independent tester of the fixes of grants.

**How it shows.** A client creates a table with the name of a view that the restore has yet to create. The restore fails in phase `building`, and the view's roles can read that table.

**Cause,** by reading. A restore writes grants before it creates the schema, so that a [`REVOKE` holds](revoke-during-restore.md). It retracted those of a client's table only at the end of phase `creating_schema`.

**Fix.** The manager sends each node the names that the restore has yet to create. When a client takes one, `GrantReservations` deletes the grants on it
up to the restore's timestamp, so the client's own grants stay. It also checks after each write of a saved grant, which can follow the creation. A view of the
planned base table keeps the grants, because the undo of a `--replace` creates such a view. If all nodes have restarted, the end of the restore retracts the saved grants.
That retraction alone was rejected: it leaves the access open for the whole import, and misses the kept grants of a replaced view.

**Cost.** Each node sends a few queries to `system_auth` when a client takes such a name.

**Test.** `GrantLifecycleIT.tableWithTheNameOfAPlannedViewInheritsNoGrant`.
