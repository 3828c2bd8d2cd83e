# A restore of an older backup undid a `REVOKE` that a restored point held

**Found by** an independent tester of the core. The source had a `GRANT`, a backup, a `REVOKE` and a recovery point, and the target was empty. The revoked role could read the table
after either of these:

| First restore | Second restore |
| --- | --- |
| `latest --roles` | `latest-point --roles --replace` |
| `latest-point --roles` | `latest --include TABLE`, for a table that the point omits |

**Cause.** Saved grants were always written with a current timestamp, to override the revocation by a drop. That copy hid the point's tombstone.
And only `--roles` [looked for the tombstone of a `REVOKE`](roles-restore-earlier-revoke.md).

**Fix.** A grant keeps its saved timestamp unless a tombstone on the target would hide it. Every restore omits a permission that was revoked after it was granted, if the resource keeps its name.

**Cost.** A plain restore no longer returns a grant that was revoked before the table's drop. If the target itself has dropped a table of that name, the grant still gets a current timestamp,
and wins over a `REVOKE` that is imported later.

**Test.** `GrantLifecycleIT.revocationInANewerBackupWinsOverARestoredGrant` and `restoreWithoutRolesUndoesTheDropButNotAnEarlierRevocation`.
