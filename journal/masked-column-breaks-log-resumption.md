# A masked column kept the log from resuming

**Found by** an independent tester of data and schemas. An orderly restart near a schema change gave a gap, with "Index 0 out of bounds for length 0".

**Cause.** The seal holds the cluster metadata and the dropped tables in Cassandra's encoding, and `ColumnMask.Serializer.deserialize`
always throws. A view's filter is stored as text that does not always parse.

**Fix.** `DecodableMetadata` removes the masks, also of dropped columns and views, and replaces the filters before they are sealed. The copy serves only to split
mutations and to replay schema changes that Cassandra has already accepted.

**Cost.** A masked table needs a new base if the node catches up from a metadata snapshot, because the sealed definition differs.

**Test.** `LogIsolationIT.logResumesAfterSchemaChangesBesideMasksAndViewFilters`.
