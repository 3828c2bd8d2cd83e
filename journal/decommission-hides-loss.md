# A decommission before the next backup hides a data loss (open)

**Found by** an independent tester of the fixes of 0.3.0.

**Trigger.** A sole replica loses its files, and is decommissioned before the next backup.

**Effect.** `data_lost` disappears, nothing is held, and `restore latest` completed with 507 of 1,000 rows.

**Cause,** from reading the code. Only a backup's commit records a loss, and its ID leaves with the node. A sole replica has no gap to pass on.

**Not fixed.** The receivers could inherit the loss ID by gossip, unchanged, so that a recorded loss is not reported again. A draft of that
was not merged, because its checks did not finish. Alternatively, a manager could record a loss when it first sees one.
Workaround: run `backup` first, as `status` advises.

**Test.** `cli/src/test/known-issues/decommission_hides_loss.py`, which is expected to fail.
