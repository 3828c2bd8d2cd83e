# A mistyped exclude glob was ignored

Found by an independent tester of the interfaces. `exclude: [Shop.CreditCards]`, or a space after a comma in
`--exclude`, silently saved the table.

Cause: globs are case-sensitive, CQL stores unquoted names in lower case, and backups checked only include globs.

First fix: the CLI and the API refuse an exclude glob with white space, a quote or a comma, and a backup failed if a glob matched only in another case.
That was not enough. The log still stored the table, the failing backup uploaded it before the check, and a schedule that had
[run before](dropped-excluded-table-stops-backups.md) saved it.

Fix: the log and the snapshots omit a table that an exclude glob matches in another case, unless an include glob is its exact name. The manifest lists it as omitted,
so the backup is `incomplete` for it, and a restore never creates it empty. A manual backup whose glob matches nothing still fails. Snapshots omit it only
at the manager's request, because an earlier manager would count it as saved.

Rejected: matching without case would change the meaning of stored selections, and omit tables silently. Asking whether the glob matches another table, now or
in the metadata log, has an answer that changes with the schema. A node could then omit a table that the manager counts as saved, or a log could skip records after a base.

Cost: beside an excluded `shop."Orders"`, `shop.orders` is saved only with `include: ['*', shop.orders]`. Until then, backups name it and are `incomplete`.

Test: `ExcludeGlobIT`, `CapturedMetadataTest` and `MainTest.printsOneJsonDocumentOnFailure`.
