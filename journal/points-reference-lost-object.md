# Recovery points referenced a lost object

**Found by** a review of the code, and reproduced by an independent tester of repositories: after one pack of the log was
deleted, every later point was `restorable` and failed to restore, until the next backup.

**Cause.** To save requests, a point trusted earlier acknowledgments and listed nothing.

**Fix.** After it has written a node manifest, of a point or a backup, the agent lists the objects that the manifest needs,
and reports the missing ones in a second manifest. The manager confirms the loss with reads of its own, records
it, and repeats the point or the backup. The record marks earlier points and backups, and makes the agent renew the affected bases.

A listing by the manager would also cover old agents, but its work would grow with the cluster's data. The existing
`recordDamage` did not suffice: it ignores an object that nothing listed needs, so points would have failed until the next backup.

**Cost.** Each node lists each directory that a point references: one request for each, plus one for every 900 objects.
A point or a backup takes one more round of requests.

**What remains.** A listing shows absence, not corruption. That takes `verify`.

**Test.** `LostObjectIT.pointAfterTheLossOfALogPackRestores`.
