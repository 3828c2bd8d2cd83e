# A mistyped exclude glob was ignored

Found by an independent tester of the interfaces. `exclude: [Shop.CreditCards]`, or a space after a comma in
`--exclude`, silently saved the table.

Cause: globs are case-sensitive, CQL stores unquoted names in lower case, and backups checked only include globs.

Fix: the CLI and the API refuse an exclude glob with white space, a quote or a comma. A backup or recovery point fails with
`no_matching_tables` if an exclude glob matches nothing, but would match a selected table in another case, unless
[a stored backup has that glob](dropped-excluded-table-stops-backups.md). The cost is
that such a schedule saves nothing until it is corrected. Matching without case was rejected: it would change the
meaning of stored selections, and silently omit tables whose names differ only in case. Still open: the log and its
bases hold the table until the schedule is corrected, and a failing backup may upload files before the check.

Test: `CapturedMetadataTest.refusesExcludeGlobThatMatchesOnlyInLowerCase` and `MainTest.printsOneJsonDocumentOnFailure`.
