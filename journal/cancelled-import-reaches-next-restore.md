# A cancelled restore's rows arrived during the next restore

## Symptom

An independent tester of the operator's tools cancelled a restore during an index build, and restored another backup into the
still empty table. It completed with 10,100 rows instead of 100.

## Cause

A cancellation does not stop a running import, and the mark that permits the import stays.

## Fix

A marked table is never filled. It needs `--replace`, which gives it a new ID, as the manual already advises.

## Test

`RestorePlannerTest.tableWithTheMarkOfAnEndedRestoreIsNotFilled`.
