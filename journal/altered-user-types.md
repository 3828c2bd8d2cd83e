# A type that gained a list or a duration made every restore refused

**Found.** By an independent tester of data types and schemas. After `ALTER TYPE ADD` of a list to a type that a column uses
unfrozen, or of a `duration` to a type in a key or an index, backups were `restorable` and their restore was refused for all
tables.

**Cause.** `ALTER TYPE ADD` omits checks that `CREATE TABLE`, `CREATE INDEX` and `CREATE MATERIALIZED VIEW` make, and the restore
created each type with all of its fields first.

**Fix.** An unfrozen column is added with the type string `UserType(keyspace,name)`, which has no fields. An `ALTER TYPE ADD IF
NOT EXISTS` of an existing field then makes Cassandra replace it with the keyspace's type. That also works if the type exists
already. For durations, `InitialSchema` creates the types up to their first duration, then the keys, indexes and views that use
them, and then the other fields. `schema.cql` has the same order. Stored backups gain too.

**Alternatives, cost and what remains.** The type string would also get an index or view past the check for durations. It was
rejected by reading: a metadata snapshot between the statements resolves the type by name, and the node could then not replay the
`CREATE INDEX`. For a key it cannot work, because nodes log their own rendering of `CREATE TABLE`. So if the target keyspace
already has the type with its duration, the restore is refused before any change, and names `--rename` into another keyspace, or
the truncated table. Such an index is built during the import instead of after it.

**Test.** `AlteredSchemaIT.typesThatGainedCollectionsAndDurationsAreRestored`, which also restarts the node and runs the script,
and `randomTypeHistoryIsRestored`.

**Test of the open bug.** `key_of_type_with_duration_refuses_restore.py`,
which `KnownIssuesIT` expects to fail.
