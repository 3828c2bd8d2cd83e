# Open: a `REVOKE` during a restore is undone

Found by an independent tester of restores. A `REVOKE` on a table that a restore has created and is still filling writes
nothing, and the role has access afterwards.

Cause: saved grants are written after the import, with a timestamp from then.

No fix was tried. Writing the grants at creation needs their guard from then on, which would extend [the fault with a
client's drop](drop-during-replace-grants.md) to every restore, so that one comes first. Repeat the `REVOKE` after the
restore.

**Test of the open bug.** [revoke_during_restore_is_undone.py](../cli/src/test/known-issues/revoke_during_restore_is_undone.py),
which `KnownIssuesIT` expects to fail.
