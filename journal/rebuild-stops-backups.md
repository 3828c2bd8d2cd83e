# A rebuild stops backups and points (open)

**Found by** an independent tester of topology changes.

**Trigger.** `nodetool rebuild` runs in a new datacenter.

**Effect.** Backups are `incomplete`, and no point is taken.

**Cause,** from reading the code. `NodeStateReader.isReady` is false during a rebuild, so the node is not saved, and its peers
have `replication_changed` gaps, so no quorum counts.

**Not fixed,** and no fix was tried. Workaround: back up before it.

**Test.** None yet.
