# After partial backups, a loss named and kept no point

**Found by** an independent tester of the fixes of 0.3.0. After partial backups of two keyspaces, `data_lost` named a backup with 100 of 1,000 rows,
and the point with all of them could expire. After the faulty node's decommission, `restore latest` was also accepted during an open `data_lost`.

**Cause.** A series was related to the held backup only by its pins, which name just the backups that it reuses. The refusal needed the loss ID in the source.

**Fix.** A series also follows the held backup if it pins a newer one, and none of those has the lost keyspaces. A recorded loss refuses every later source.

**Cost.** With alternating partial backups, some later series stay until the `release`.

**Test.** `RecoveryRulesTest.lossOutlastsItsNodeAndKeepsPointsThatDoNotPinItsBackup`.
