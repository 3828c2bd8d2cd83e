# Vectors and masks kept user types that no longer existed

**Found.** By an independent tester of data types and schemas. A vector of a dropped type, or a mask with a renamed field, made
the restore refused. After two fields had swapped names, the mask had swapped values.

**Cause.** Cassandra ignores user types inside vectors when it alters or drops a type or records a dropped column, and never
updates the argument types of a mask.

**Fix.** `TypeResolver` gives a vector the keyspace's type of that name if that can hold its values. Otherwise a dropped column
gets a tuple, and a live column's type is created again, with the suffix `_dropped` if the name is taken. Masks are rendered with positional values, which need no field names. Both happen in the restore, so stored backups gain too.

**Alternatives, cost and what remains.** A type string would reproduce the stale vector exactly, but by reading, the target could
then not load a metadata snapshot. So the restored keyspace can have one type more than the source.
The first version ignored the mask's type. The seeded histories and the backup's validation then showed that Cassandra rejects a
tuple that lacks the fields which were added later.

**Test.** `AlteredSchemaIT.vectorsOfDroppedAndAlteredTypesAreRestored` and `maskKeepsItsValuesWhenFieldsAreRenamed`.
