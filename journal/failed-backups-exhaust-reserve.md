# Failed backups used up the space reserve

**Found by** an independent tester of stores and retention. After about 56 failed backups in a full directory, no piece of the reserve was left, so `expire` and `cleanup` could write no record.

**Cause.** Only a start's primary spared the reserve. Its mirror and its failure record each could delete a piece, whose remainder admitted further starts.

**Fix.** A manager that has deleted a piece starts no backup until it has refilled the reserve. Keeping the last pieces from failure records was rejected: that backup would stay `running`, and keep its pins.

**Cost.** After a full store, backups resume only once the reserve fits too. Each manager process can still take a piece for its backups.

**Test.** `SpaceReserveTest.repeatedBackupsInAFullStoreTakeOnePiece`.

**Still open.** Each `expire` can take a piece, whose remainder the log then fills, so `cleanup` may be unable to close the session.
`SpaceReserveTest.repeatedExpiriesLeaveAPieceForCleanup` is expected to fail. Keeping the last piece from expiries was considered, and not built. It does not suffice, because
`cleanup` writes several records and the log can fill the space between them. It would also refuse the only expiry that frees a failed upload, and `Cleanup.deleteBeforeExpiry`
runs only once no piece is left. A fix has to stop the agents' uploads before a piece is deleted.
