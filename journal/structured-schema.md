# Storing the schema as definitions, and generating statements from them

## Problem

A restore must recreate any schema that Cassandra accepted, possibly under other names. An earlier spike showed that
`DESCRIBE ... WITH INTERNALS` does not replay for a mixed-case table with a comment, a quote in a constraint, `$$` in a
function, or a table migrating to Accord.

## Options

| Option | Result |
| --- | --- |
| CQL text | Does not replay, as above. A rename or a header check would need a CQL parser outside the node |
| Cassandra's binary metadata | Needs Cassandra's classes to read. In 6.0-alpha2 it cannot deserialize a masked column (we saw `IndexOutOfBoundsException`), and its source omits `auto_repair` |
| The `system_schema` rows | They have no constraints, column comments, security labels or transactional mode, and can be ahead of the published epoch |
| Our own messages (chosen) | About 400 lines of conversion and 500 of statement generation |

Types are trees with user types inlined and without a keyspace. So one table definition suffices to read its files, a
serialization header uses the same type message, and a keyspace rename touches no type.

## What replay needed beyond quoting

Each of these was found by restoring `every-feature.cql` or a random history on real nodes.

- **A dropped column** is created and dropped again at its original timestamp. If a key column has since taken its name,
  the key is created under a temporary name and renamed.
- **Nodes log their own rendering of `CREATE TABLE`.** We first declared masks in that statement. The restore succeeded
  and compared equal, and then one node could not restart: it had logged the mask's string unescaped. Masks and
  constraints are now added by `ALTER TABLE`, whose text is logged as written. Comparing before a restart would never
  have shown this.
- **Mask arguments and `INITCOND` are parsed twice**, so a quote in them is escaped twice. A constraint's string is stored
  unescaped, and its column name unquoted.
- **The order of creation matters.** `SELECT *` in a view is rejected on a table with a static column, but a static column
  can be added to the base table of such a view. Those views are created in the middle of their table's statements, and
  rebuilt after the import.
- **A table migrating to Accord** is created in its final mode, since it has no transactions to migrate.

Table `extensions` are not stored: CQL accepts the option and ignores it, so they could not be restored.

## Table IDs

Cassandra derives IDs from the epoch, so they repeat across clusters. A restore derives each target ID from its own ID
and the table's name. The ID is known before the table exists, which lets downloads start first, and it proves after a
takeover that a table is this restore's.
