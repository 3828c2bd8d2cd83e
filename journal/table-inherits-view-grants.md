# A client's table keeps the grants of a planned view (open)

Found by an independent tester of the fixes of grants.

**How it shows.** A client creates a table with the name of a view that the restore has yet to create. The restore fails in phase `building`, and the view's roles can read that table.

**Cause,** by reading. A restore writes grants before it creates the schema, so that a [`REVOKE` holds](revoke-during-restore.md). It retracts those of a client's table only at the end of phase `creating_schema`.

**Not fixed.** Retracting them when the restore ends was not tried. Workaround: revoke them.

**Test.** None yet.
