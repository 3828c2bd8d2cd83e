# A backup delays the drop of an Accord table (open)

**Found by** an independent tester of transactions under faults.

**Trigger.** `DROP TABLE` of an Accord table during a backup.

**Effect.** The drop waits for `accord.durability_txnid_lag`.

**Cause,** from reading the code. The drop's sync point is queued in `ShardDurability` behind that of `AccordSync`, which Accord
holds back for the lag. `AccordSync` should wait out the lag itself.

**Not fixed,** and no fix was tried. Workaround: allow for the delay.

**Test.** `accord_sync_blocks_drop_table.py`, which `KnownIssuesIT` expects to fail.
