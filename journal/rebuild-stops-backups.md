# A rebuild stopped backups and points

**Found by** an independent tester of topology changes. While `nodetool rebuild` ran in a new datacenter, every backup was `incomplete`,
and no point was taken.

**Cause.** `NodeStateReader.isReady` was false during a rebuild, so coverage `all` was impossible, and the node's peers had gaps, so no
quorum counted either.

**Fix.** That condition is deleted. It predates gaps: a rebuild only adds data, and the node's gap stays open until its ranges have arrived.

**Cost.** None.

**Test.** `DatacenterGapIT.backupDuringARebuildIsRestorable`.
