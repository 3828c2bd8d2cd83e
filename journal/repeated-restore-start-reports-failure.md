# A repeated start of a restore reports a failure

**Found by** an independent tester of clients and connectors.

**Trigger.** A restore's start is repeated on another manager, during planning or with `read_only`.

**Effect.** It answers `failed`, although the restore runs or completed.

**Cause.** `RestoreService.startRestore` looks for the ID only before planning, and a read-only restore has
no catalog record.

**Fix.** After a refusal, and before it starts a read-only restore, the manager looks for the ID again, in the catalog and
[on the other managers](read-only-restore-unknown-to-peer.md). If it exists, that restore is the answer.

After the manager's restart, the repeated start of a `--replace` planned to drop the table that it had restored, with the writes since. The planner now recognizes
the table's ID or mark, and refuses with "has already restored" or "has not finished".

**What remains.** That refusal is still the answer `failed`. The tables cannot prove `completed`: they lose their marks before the last steps, and hold no result. A read-only restore has no record that could order two starts. If its manager does not answer or has
restarted, or both managers finish planning within one request's time, the repeated start counts as new. Refusing while a
manager is silent was rejected: after a disaster, `client.managers` may name a lost host, and no read-only restore could start.

**Tests.** `RestorePlannerTest.repeatedStartDoesNotReplaceTheTableThatItHasRestored` and `PeerRestoreIT`, whose `repeatedStartOfAReadOnlyRestoreOutlastsItsManager` is expected to fail.
