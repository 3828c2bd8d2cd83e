# No backup checked that its schema could be created

**Found.** By an independent tester of data types and schemas. Three kinds of schema were `restorable` and refused, and nothing
warned before the restore.

**Cause.** Only a restore gave its statements to Cassandra.

**Fix.** After the schema capture, `DefinitionValidator` sends the statements of each changed table and view to one node as a dry
run, under the name of a keyspace that does not exist. A rejected definition makes the backup `incomplete` with
`definition_rejected`; its data is saved. Without an answer the schema counts as not captured.

**Alternatives, cost and what remains.** Validating in the plugin would have needed the statement renderer there. A backup after a
schema change or a manager's start makes one more call for each 250 distinct definitions; tables that differ only in name count
once. The time was not measured. Triggers, replication and features that `cassandra.yaml` turns off depend on the target, and are
not validated. Nor are unused types and functions, tables that were dropped during the backup, or conflicts between tables.

A view whose filter names a renamed field was rejected in this way. The plugin now [follows the rename](view-filter-with-swapped-fields.md).

**Test.** `AlteredSchemaIT.viewWhoseFilterNamesARenamedFieldIsRestorable` and `AlteredSchemaIT.viewThatCannotBeCreatedIsNamedByTheBackup`. `TypeHistory` generates seeded histories of types, keys,
indexes, views, masks and vectors for a round trip.
