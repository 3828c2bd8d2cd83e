# A masked column keeps the log from resuming (open)

**Found by** an independent tester of data and schemas.

**Trigger.** An orderly restart near a schema change, with a masked column in the cluster.

**Effect.** Every table's log ends on that node.

**Cause,** from reading the code. `EpochReplay` and `DroppedTables` decode the seal with Cassandra's metadata serializer, which
cannot read a mask.

**Not fixed,** and no fix was tried. Workaround: run `backup`.

**Test.** None yet.
