# One corrupt read of both copies counted as a lost record

**Found by** an independent tester of storage faults. While a proxy corrupted 10% of the responses, `repository repair` declared
an intact record lost, which blocked retention.

**Cause.** `RecordLog.findIntactRecord` read each copy once.

**Fix.** A record counts as corrupt only after four attempts have found no intact copy.

**Cost and limits.** Six more requests for a corrupt record. A proxy that corrupts all of them cannot be told from a damaged store;
a repair keeps what it replaces under `catalog/replaced/`, as it read it.

**Test.** `RepositoryRepairTest.oneCorruptReadOfBothCopiesOfARecordIsNoLoss`.
