# Restored CIDR groups were inactive at first

Found by an independent tester of clients and connectors. After `restore --roles`, roles with `ACCESS FROM CIDRS` could not
log in for minutes.

Cause: Cassandra reloads its cache of CIDR groups only periodically.

Fix: after the import, the manager has each available node reload it, at the cost of one call. A node that misses the call
keeps its cache until the next refresh.

Test: `GrantLifecycleIT.roleCanLogInFromARestoredCidrGroup`.
