# Failed backups used up the space reserve

**Found by** an independent tester of stores and retention. After about 56 failed backups in a full directory, no piece of the reserve was left, so `expire` and `cleanup` could write no record.

**Cause.** Only a start's primary spared the reserve. Its mirror and its failure record each could delete a piece, whose remainder admitted further starts.

**Fix.** A manager that has deleted a piece starts no backup until it has refilled the reserve. Keeping the last pieces from failure records was rejected: that backup would stay `running`, and keep its pins.

**Cost.** After a full store, backups resume only once the reserve fits too. Each manager process can still take a piece for its backups.

**Test.** `SpaceReserveTest.repeatedBackupsInAFullStoreTakeOnePiece`.
