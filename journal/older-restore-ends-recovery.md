# A restore of an older backup ended a recovery

**Found by** an independent tester of the fixes of 0.3.0. After `adopt`, `restore latest` ended `recovery_pending`, although only a point
had one of the tables. A tester of the clients' records showed the same for a trial copy with `--rename`: `restore latest` then gave 0 of 1,000 rows.

**Cause.** `RecoveryRules.canSubstitute` compared only selections, and a renamed restore counted as one of all tables.

**Fix.** Only a restore of the former owner's newest source, without `--rename`, ends the recovery. The catalog has no table names, so it
cannot tell whether an older source has them all.

**Cost.** After a deliberate restore of an older source, the operator runs `repository adopt` again, which checks each table.

**Tests.** `RecoveryRulesTest`, `PointAdoptionIT`.
