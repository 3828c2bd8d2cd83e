# Recovery points omit large role tables and stay restorable (open)

**Found by** an independent tester of the operator's tools.

**Trigger.** A node has over 8 MiB of roles and grants.

**Effect.** Points omit them but are `restorable`; `--roles` is refused.

**Cause,** from reading the code. `PointTables.limitPlan` applies its limit to `system_auth`, while `TableReasons` and
`RecoveryWindow` ignore system tables.

**Not fixed,** and no fix was tried. Workaround: restore roles from `latest`.

**Test.** [point_omits_roles_unreported.py](../cli/src/test/known-issues/point_omits_roles_unreported.py), which `KnownIssuesIT`
expects to fail.
