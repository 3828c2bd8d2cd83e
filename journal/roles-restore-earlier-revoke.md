# Open: `--roles` undoes a `REVOKE` on a table that was then dropped

Found by an independent tester of the clients. After a backup, a `REVOKE` and a `DROP TABLE`, `restore --roles` returns
the revoked grant.

Cause: a created table gets its saved grants with a current timestamp, to override the revocation by the drop.

No fix was tried. It must tell the tombstone of the `REVOKE` from that of the drop, and CQL shows neither. `--dry-run`
lists the grants; repeat the `REVOKE` after the restore.

**Test of the open bug.**
[roles_restore_undoes_earlier_revoke.py](../cli/src/test/known-issues/roles_restore_undoes_earlier_revoke.py), which
`KnownIssuesIT` expects to fail.
