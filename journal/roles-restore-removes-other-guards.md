# `--roles` made the tables of a concurrent `--replace` lose their grants

**Found by** an independent tester of the operator's tools. Both restores were `completed`, and a role had its grant on 4 of 30 tables.

**Cause.** A backup can hold a guard, so `--roles` removed every guard after its import, also the other restore's. The remaining drops then revoked the grants.

**Fix.** The plan records the target's guards, the tables of running restores and a node's timestamp. The removal skips those resources, and uses that timestamp, so a later guard
stays too. Removing only the guards that are older than the backup was rejected: a recovery point can be newer than a running restore's guard.

**Cost.** One more read of `system_auth`. `--roles` no longer removes a guard that a crashed `--read-only` restore has left.

**Test.** `GrantLifecycleIT.restoreOfRolesKeepsTheGuardsOfOtherRestores`.
