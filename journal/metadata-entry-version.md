# The version of a metadata log entry was ignored

Found by an independent review of the code. `LoggedStatement` skipped an entry's serialization version. With another layout it could have read an
empty statement, and so missed a change of replication.

No supported cluster shows this. In Cassandra 6.0-alpha2, `SchemaTransformationSerializer` writes the same keyspace and statement in versions 0 to 9, and the plugin refuses other releases.
An entry with any other version is now a parse error, which `LogAnalysis` reports as `log_unreadable`.

It costs nothing. Test: `LoggedStatementTest`.
