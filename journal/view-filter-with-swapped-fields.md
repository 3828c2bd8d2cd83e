# A view whose filter's fields swapped their names restored with other rows

Found by an independent tester of the core.

**How it shows.** The filter is `c = {a: 1, b: 2}`, and `ALTER TYPE` swaps `a` and `b`. The backup is `restorable`, and the restored view has the other row of its base table.

**Cause.** Cassandra keeps the filter's text with the old names, and `FilterConverter` resolves them in the current type.

**Fix.** The schema has no earlier names, but the metadata log has. `FilterHistoryReader` collects the renames since the view's creation.
A name that only one field has had denotes that field, so a plain rename is restorable. If two fields have had it, the backup is `incomplete` with
`definition_rejected`, and a restore or download is refused unless it excludes the view. The same holds if the log does not reach back to the view's creation,
or if the literal is inside a cast or a call, where its type is not known.

**Rejected.** Restoring the original meaning. By Cassandra's source, a node prepares the text at the first write after each start, so after a swap
the source's view can have rows of both meanings.

**Cost.** If a filter names a field of a type with several fields, or a user function, a node reads the metadata log once after the plugin's start, at its
first schema capture. That was not measured on a long log. Such a view from Cassandra 5 makes backups `incomplete` until it is created again.

**Test.** `AlteredSchemaIT.viewWhoseFilterFieldsSwappedNamesIsRefused`. It replaces an expected failure that accepted only the same rows.
It requires the `incomplete` backup, the cause, a refusal that changes nothing, and exactly the table's rows without the view.

**A needless refusal.** An independent tester saw it in one of two runs. A node that has joined from a metadata snapshot reads the earlier entries from the CMS.
While that was down, the history was unknown, even if the local log reached back to the view's creation, so the view was refused from the `data_only` backup.
A second reader now answers from the local log alone while the first fails. Skipping the gap in the first was rejected, because it would never read those entries.
A view that was created before the gap's end stays refused from such a backup, since no live node is known to have its history. The test is `FilterHistoryReaderTest`.
