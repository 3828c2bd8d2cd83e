# A rollback that lost only recovery points went unnoticed

**Found by** an independent tester of repositories. Listed points vanished, `status` was clean, and later points did not restore.

**Cause.** Points write no catalog record, so the hash chain does not cover them, and `PointService` forgot IDs that its
listing no longer had. Later points [trusted the lost objects](points-reference-lost-object.md).

**Fix.** `PublishedPoints` compares each listing of the open series with the last one, confirms a loss with a read, and records
the entry's key as damage. `status` shows `points_lost` until a later backup is restorable.

A witness, as for a lost record, was rejected: it stops all backups until an operator acts, although no decision of the catalog is
lost and every new point checks its objects.

**Cost.** One more listing when a series ends. Detection takes up to a sixth of the time between points, 5 s by default.
A loss while no manager runs is not reported, but later points restore.

**Test.** `PointControlTest.pointThatVanishesWithoutACatalogRecordIsRecordedAsLost`.
