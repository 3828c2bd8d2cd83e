# A restore of an older backup undoes a `REVOKE` that a restored point holds

**Found by** an independent tester of the core. The source had a `GRANT`, a backup, a `REVOKE` and a recovery point, and the target was empty. The revoked role could read the table
after either of these:

| First restore | Second restore | Status |
| --- | --- | --- |
| `latest --roles` | `latest-point --roles --replace` | [Fixed](grants-as-sets.md) |
| `latest-point --roles` | `latest --include TABLE`, for a table that the point omits | Fixed |

**Cause.** Saved grants are written with a current timestamp, to override the revocation by a drop. That copy hides the point's tombstone.
And only `--roles` [looked for the tombstone of a `REVOKE`](roles-restore-earlier-revoke.md).

**Fix of the second order.** Every restore omits a permission that was revoked after it was granted, if the resource keeps its name. The first version compared each tombstone with the
oldest timestamp of the saved row, and an independent tester of the fix saw it omit a permission that had been granted again after its `REVOKE`. Each saved permission now has its own timestamp.

**Cost.** A plain restore no longer returns a grant that was revoked before the table's drop.

**Failed attempt at the first order.** A grant kept its saved timestamp unless a tombstone on the target would hide it. The same tester showed that completed restores then lost grants that nobody had revoked,
so this was removed:

| Trigger | Why the grant was lost |
| --- | --- |
| The table was dropped over 90 days ago | A read omits a tombstone that is older than `gc_grace_seconds`, but until a compaction it still hides a write |
| `--roles` of a newer backup, from after the table's drop on the source | The imported row tombstone of the drop hid the grant, as that of a `REVOKE` was meant to |
| `--roles` of an older backup, from between a `REVOKE` and another `GRANT` | The write had the oldest timestamp of the saved row |

Nor did it help if the target had once dropped a table of that name, as after a rehearsal: the grant then needed a current timestamp.

No timestamp alone can be right, because the grant must win over a drop and lose to a `REVOKE` that precedes that drop. So the first restore now [omits what a newer source lacks](grants-as-sets.md).

**Test.** In `GrantLifecycleIT`, `restoreWithoutRolesUndoesTheDropButNotAnEarlierRevocation` shows the fix. `tombstoneOlderThanGcGraceHidesNoRestoredGrant`, `dropInANewerBackupKeepsARestoredGrant` and
`grantInANewerBackupWinsOverARevocation` fail with the removed attempt. `revocationInANewerBackupWinsOverARestoredGrant` and `revocationInANewerBackupWinsAfterADropOnTheTarget` show the fix of the first order.
