# Open: a repeated restore lacks the keyspace's grants

Found by an independent tester of the clients. After a failed or cancelled restore of a dropped keyspace, `--replace`
completes without the grants on the keyspace.

Cause: `GrantMapping` maps a keyspace only if it is absent, and the first restore has created it.

No fix was tried. Mapping every keyspace with an unfinished table was rejected: it would undo a `REVOKE` on a keyspace
that was never dropped. Drop the keyspace before the second restore, or grant again.

**Test of the open bug.**
[retried_restore_lacks_keyspace_grants.py](../cli/src/test/known-issues/retried_restore_lacks_keyspace_grants.py), which
`KnownIssuesIT` expects to fail.
