# A repeated restore lacked the keyspace's grants

Found by an independent tester of the clients. After a failed or cancelled restore of a dropped keyspace, `--replace`
completed without the grants on the keyspace.

Cause: `GrantMapping` maps a keyspace only if it is absent. The first restore had created it, and ended before it wrote
grants.

Fix: grants are [written before the keyspace is created](revoke-during-restore.md), which has the cost and the remaining
case. Mapping every keyspace with an unfinished table was rejected: it would undo a `REVOKE` on a keyspace that was never
dropped.

Test: `GrantLifecycleIT.secondRestoreKeepsTheGrantsOfTheKeyspaceAndARevocation`.
