# `restore latest --roles` ignored a loss of `system_auth`

**Found by** an independent tester of the operator's tools. After `data_lost` of `system_auth`, it completed from a later backup, and restored no grant.

**Cause.** The [refusal of `latest`](latest-point-after-data-loss.md) skipped system keyspaces, and did not know of `--roles`.

**Fix.** With `--roles`, a loss in `system_auth` counts too.

**Cost.** Until its `release`, a restore with `--roles` needs an ID.

**Test.** `RecoveryRulesTest.lossOfRolesRefusesLatestOnlyForARestoreOfRoles`.
