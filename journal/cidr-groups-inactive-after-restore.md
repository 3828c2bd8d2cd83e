# Restored CIDR groups are inactive at first (open)

**Found by** an independent tester of clients and connectors.

**Trigger.** `restore --roles` with `ACCESS FROM CIDRS`.

**Effect.** Those roles cannot log in for minutes.

**Cause,** from reading the code. The restore does not reload Cassandra's cache of CIDR groups after the import.

**Not fixed,** and no fix was tried. Workaround: `nodetool reloadcidrgroupscache`.

**Test.** None yet.
