# An adoption ignored recovery points

An independent tester of retention and adoption reproduced it. The lost cluster's rows were only in a point. After `repository adopt` and a backup,
`restore latest-point` returned 0 of 1,000 rows. With an older backup, the remedy of `recovery_pending` restored 100 of 1,000.

**Cause.** `RecoveryCheck` read only the last backup, and the adoption recorded nothing else.

**Fix.** Each table is compared with its newest source, which can be the newest point. The adoption records that point and its own position.
The remedy, both refusals and a warning on a restore by backup ID name the point. The remedy of `foreign_repository` names `latest-point`.

**Cost and limits.** A deliberate restore of the older backup still ends the state, after the warning. The new catalog fields are optional and the format
number is unchanged, so a checkpoint that a manager of 0.2.0 writes omits them.

**Test.** `PointAdoptionIT`, `RecoveryRulesTest.refusalsAndWarningsNameTheFormerOwnersPoint`.
