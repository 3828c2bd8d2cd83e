# The last backup with all roles expired

An independent tester of retention and adoption reproduced it. `system_auth` had one replica, and a node was removed. Later backups had full coverage
without its roles, and retention expired the last one that had them.

**Cause.** `LossCheck` skipped all system keyspaces.

**Fix.** It includes `system_auth` if a saved node requires authentication. The last backup with complete roles is held and named by `data_lost`.
Without that condition, every node replacement would report a loss on clusters that use no roles.

**Cost and limits.** A loss is recorded per node, so it is reported even if that node held no role.

**Before the first user table.** The plugin ignores ring changes from that time, since a new cluster's nodes join without streaming. A loss ID for each
would give every replacement cluster a false `data_lost`. So nodes report the epoch of the last such change, and `LossCheck` compares it with that of
the owner's last backup.

**Test.** `LossCheckTest`, `RecoveryRulesTest.lossOfRolesHoldsTheLastBackupThatHasAllOfThem`.
