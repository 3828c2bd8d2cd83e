# A restore into an existing Accord table left a node pending

## Symptom

An independent tester of the operator's tools restored a plain table's backup into an empty Accord table with one agent down.
Transactions through that node saw no rows, and overwrote all restored values.

## Cause

The need for all replicas was derived from the saved definition, but an existing table keeps its own options.

## Fix

The plan records whether the existing table uses Accord.

## Test

`RestorePlannerTest.fillOfAnAccordTableNeedsAllReplicas`.
