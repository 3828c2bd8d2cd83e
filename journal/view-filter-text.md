# A view's filter was saved as invalid or different CQL

**Found.** By two independent testers. `c = 'Macy''s'`, a quoted field, a cast or a user function made the whole restore refused.
With two adjacent apostrophes the restore completed with another filter.

**Cause.** The backup stored `WhereClause.toCQLString()`, which escapes nothing. Cassandra resolves casts and user functions in
the node's current schema, and not in the metadata that it is changing.

**Fix.** `FilterConverter` renders the syntax tree. It replaces a cast or a call of a user function with its value, because a node
cannot replay such a statement when it starts. For stored backups, `ViewFilter` escapes Cassandra's text: an apostrophe ends a
string only before text that can follow a term. A rejection names the view and `--exclude`.

**Second fix.** The text of 0.2.0 can have several meanings: `IN ('a'', ''b')` and `IN ('a', 'b')` were stored alike, so no parser can tell them apart.
A restore or download now refuses such a view, and prints its filter. That applies to two strings, unless the only relation of a key column is between them.
It also applies to field names and user functions, whose [history](view-filter-with-swapped-fields.md) 0.2.0 did not check.
New backups set `where_clause_escaped` for every view, and not only if the text differs from Cassandra's.

**Alternatives and cost.** Keeping casts and calls was rejected, since the target could then not restart. The plugin runs such a function once
for each version of the view. An ordinary `IN ('a', 'b')` of 0.2.0 is refused too: the operator excludes the view and creates it afterwards.
Backups with such a view are `incomplete` while a plugin of 0.2.0 captures the schema. At first they advised creating the view again, which
an independent tester of upgrades did, in vain. They now ask for the upgrade (`BackupOutcomeTest`). The same tester found that a restore into the existing table needs
that `--exclude` too, although it would not create the view. That is not fixed.

**Test.** `AlteredSchemaIT.viewFiltersSelectTheSameRows`, and `SavedTextTest` for stored backups.
