# Recovery points omit large role tables and stay restorable

**Found by** an independent tester of the operator's tools.

**Trigger.** A node has over 8 MiB of roles and grants.

**Effect.** Points omit them but are `restorable`; `--roles` is refused.

**Cause.** `PointTables.limitPlan` applies its limit to `system_auth`, while `TableReasons` and
`RecoveryWindow` ignore system tables.

**Fix.** The limit no longer applies to `system_auth`, which has no base and so could never return to the points. `status`
reports `roles_not_saved` if the newest backup or point lacks roles for any other reason.

**Cost.** Every point stores the memtables of `system_auth`, whatever their size. `nodetool flush system_auth` empties them.

**Tests.** `AgentStatusIT.recoveryPointHoldsRolesThatExceedTheLimitOfOtherTables` and `StatusProblemsTest`.
