# Two power losses with a repair in between gave a false `data_lost`

**Found by** an independent tester of [the fix that made a power loss a cause of loss](crash-of-all-replicas-hides-loss.md), which introduced it. With two replicas, one lost power, a backup and a repair followed,
and then the other lost power. All 200 rows were live, but a backup was held, and `latest` and `latest-point` were refused. The refusal of `latest-point` named the refused point as the last before the loss.

**Cause.** A closed gap counts until a backup lists it, because a node does not report whether its repair preceded the other's loss. In the opposite order, rows are lost. Lost files have always behaved like this.
By reading, the contradictory refusal comes from `LossPoints.listKnownLossesBefore`, which takes the closed gap's ID for a new loss.

**Fix.** [Each recovery point is compared with the previous source](loss-rule.md), so a closed gap counts only until the next point. `LossCheckTest.replicaThatWasRepairedBeforeTheOthersPowerLossIsIntact` has that point.

**Still open.** Without a source between the repair and the second loss, both orders give the same evidence (`repairAndLossBetweenTwoSourcesCountAsALoss`). A closed gap would have to name the loss IDs
that its repair's peers had, which was not tried.
