# `TopologyCampaignIT` failed when a move streamed a dropped table

Found by the build, once. `nodetool move` failed, and the peer had logged "Unknown keyspace/cf pair" from `StreamSession.getColumnFamilyStores`, for a table that the workload had just dropped.

That is Cassandra's [known defect](../docs/install.md#defects-of-cassandra-60-alpha2) that a schema change can fail streams, after which the test resumes the move as an operator would.
It recognized five messages of that defect, and now this one too. Its checks of the backups are the same.
