# A view's filter was saved as invalid or different CQL

**Found.** By two independent testers. `c = 'Macy''s'`, a quoted field, a cast or a user function made the whole restore refused.
With two adjacent apostrophes the restore completed with another filter.

**Cause.** The backup stored `WhereClause.toCQLString()`, which escapes nothing. Cassandra resolves casts and user functions in
the node's current schema, and not in the metadata that it is changing.

**Fix.** `FilterConverter` renders the syntax tree. It replaces a cast or a call of a user function with its value, because a node
cannot replay such a statement when it starts. For stored backups, `ViewFilter` escapes Cassandra's text: an apostrophe ends a
string only before text that can follow a term. A rejection names the view and `--exclude`.

**Second fix.** The text of 0.2.0 can have several meanings: `IN ('a'', ''b')` and `IN ('a', 'b')` were stored alike. Field names and user functions
have a [history](view-filter-with-swapped-fields.md) that 0.2.0 did not check. So a restore or download refused such a view, and printed its filter.
New backups set `where_clause_escaped` for every view.

**Third fix.** An independent tester of upgrades found that this refused ordinary filters, even in a restore into a table that kept its view.
A filter is now accepted if `StringBoundaries` proves the end of each string, from left to right, by one of these:

- The only relations of a key column follow it. Cassandra requires one.
- Its column is a `date`, `time`, `timestamp` or `inet`, whose literals have no apostrophe.
- It is the lower bound of `BETWEEN`, and no later text can be the upper one.
- It is an operand of `=` or `IN`, and a saved row of the view has it or the next element. One agent stages the view's files for that, as for saved grants.

A field of a type that has no other field is accepted too.
Under `--replace` we also accepted a view that the target still had with the same ID and filter. An independent tester of the fix got a wrong view from that: after a metadata snapshot
and a restart, Cassandra itself has reparsed the ambiguous text. That rule was removed (`RestorePlannerTest.replacedViewConfirmsNoSavedFilter`). `schema show` still prints such a filter without a warning.
A view that the target keeps is left out of the plan, which would otherwise create it if a client dropped it.

**Alternatives.** Keeping casts and calls was rejected, since the target could then not restart. Taking each text as CQL parses it was rejected: Cassandra
does so when it loads a metadata snapshot, but until then the source's view selects other rows. The statement itself is in the metadata log, which no backup has.

**Cost.** The plugin runs a filter's function once for each version of the view. Each plan and download reads the views that need their rows, up to 1 GiB of replicas each.
While a plugin of 0.2.0 captures the schema, no rows are read, so such a view makes backups `incomplete`. At first they advised creating the view again, which
the tester did, in vain. They now ask for the upgrade (`BackupOutcomeTest`).

**What remains.** No fix is possible if the backup has no row that the meanings treat differently, as for an empty table: both filters then give the same
backup. In these cases rows could decide, but are not used, and the view is refused:

- A range of text, a tuple or a collection, a field or a user function. Each needs the filter's evaluation on the base table.
- A view above 1 GiB.
- A row that has the longer string. `SavedTextTest.filterOfAnEarlierVersionKeepsAStringThatResemblesAList` is the expected failure.

**Test.** `AlteredSchemaIT.viewFiltersSelectTheSameRows`. For stored backups, `SavedTextTest`, `RestorePlannerTest`, and
`StoredFormatIT.restoresUnescapedViewFiltersThatHaveOneMeaning`, whose repository 0.2.0 wrote.
