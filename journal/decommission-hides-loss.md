# A decommission before the next backup hides a data loss (open)

**Found by** an independent tester of the fixes of 0.3.0.

**Trigger.** A sole replica loses its files, and is decommissioned before the next backup.

**Effect.** `data_lost` disappears, nothing is held, and `restore latest` completed with 507 of 1,000 rows.

**Cause,** from reading the code. Only a backup's commit records a loss, and its ID leaves with the node. A sole replica has no gap to pass on.

**Not fixed,** and no fix was tried. The receivers could inherit the loss ID, or a manager could record a loss when it first sees one.
Workaround: run `backup` first, as `status` advises.

**Test.** None yet.
