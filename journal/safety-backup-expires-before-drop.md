# `restore --replace` dropped a table after its safety backup had expired

**Found by** an independent tester who checked a record of clients' requests. A killed node stalled a drop for 21 s, and the test's operator expired a random backup meanwhile: the safety backup.
The restore dropped the table and completed. In the reduced case, 100 of 200 acknowledged rows were in neither the table nor a backup, and `undo_command` named the expired backup.

**Cause.** No policy expires a safety backup, but `expire ID` did not ask whether its restore still ran.

**Fix.** `Expiry` refuses a committed safety backup of a running restore, in the same catalog transaction as the expiry. It is no rule of the catalog, which must still replay earlier histories.

**Test.** `ExpiryTest`.

**Cost.** The operator waits for the restore, or cancels it.
