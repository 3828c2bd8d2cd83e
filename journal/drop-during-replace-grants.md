# Open: a client's drop during `--replace` keeps the grants

Found by an independent tester of restores. If a client drops the new table during the import, a later table of that
name inherits its grants.

Cause: the guard is written before the tables are created, but `GrantGuards.DropListener` acts only on a fill record,
which exists later.

No fix was tried. The removal of the guard should revoke on each resource whose planned table ID was created and no
longer exists. Until then, check `LIST ALL PERMISSIONS` on the new table.

**Test of the open bug.** [drop_during_replace_keeps_grants.py](../cli/src/test/known-issues/drop_during_replace_keeps_grants.py),
which `KnownIssuesIT` expects to fail.
