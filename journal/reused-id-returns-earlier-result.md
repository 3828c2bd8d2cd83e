# A used ID with another request returned the earlier success

**Found by** an independent tester of the API. `POST /backups` and `POST /restores` with a used `id` and other tables answered 202 with the earlier operation's
`restorable` or `completed`, although nothing was saved or restored.

**Cause.** A start counted as repeated if its ID existed.

**Fix.** Both answer `duplicate_id`. A backup is compared by its recorded selection and `require_all_replicas`. A restore's record has only the plan, which is dropped at its end
and in which `latest` is resolved, so it now stores a hash of the request. The API shows the hash, which lets a manager check a peer's read-only restore too.

**Cost.** The optional field `request_sha256` in the catalog and the API. A restore that an earlier version started is not checked. With `wait_ms`, the refusal of a
running restore's ID follows the wait.

**Tests.** `PeerRestoreIT.restoreIdWithAnotherRequestIsRefused` and `backupIdWithAnotherRequestIsRefused`.
