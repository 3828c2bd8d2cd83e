# A released data loss returned

**Found by** an independent tester of the operator's tools. After a loss, `restore --replace` and `release`, the next backup held the old one
again, and `status` advised a second restore, which would have reverted newer writes.

**Cause.** The safety backup's commit recorded the loss, but the search for known losses ignored safety backups.

**Fix.** A loss that a safety backup reports is known. Its silence still proves nothing. There is no cost.

**Test.** `RecoveryRulesTest.releasedLossThatASafetyBackupRecordedDoesNotReturn`.
