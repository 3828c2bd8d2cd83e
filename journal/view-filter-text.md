# A view's filter was saved as invalid or different CQL

**Found.** By two independent testers. `c = 'Macy''s'`, a quoted field, a cast or a user function made the whole restore refused.
With two adjacent apostrophes the restore completed with another filter.

**Cause.** The backup stored `WhereClause.toCQLString()`, which escapes nothing. Cassandra resolves casts and user functions in
the node's current schema, and not in the metadata that it is changing.

**Fix.** `FilterConverter` renders the syntax tree. It replaces a cast or a call of a user function with its value, because a node
cannot replay such a statement when it starts. For stored backups, `ViewFilter` escapes Cassandra's text: an apostrophe ends a
string only before text that can follow a term. A rejection names the view and `--exclude`.

**Alternatives, cost and what remains.** Keeping casts and calls was rejected, since the target could then not restart. The plugin
runs such a function once for each version of the view. The text of an earlier backup is ambiguous if a string has an apostrophe
before `, `, `: `, ` AND ` or a bracket: `IN ('a'', ''b')` reads as two values, and most other cases are refused. A user function
in an earlier backup is still refused unless the target has it. A literal keeps a field's old name after `ALTER TYPE RENAME`;
guessing the field can swap values, so that is resolved only for a type with one field, and otherwise the backup names the view as
`definition_rejected`.

**Test.** `AlteredSchemaIT.viewFiltersSelectTheSameRows`, and `SavedTextTest` for stored backups.
