# Two power losses with a repair in between gave a false `data_lost`

**Found by** an independent tester of [the fix that made a power loss a cause of loss](crash-of-all-replicas-hides-loss.md), which introduced it. With two replicas, one lost power, a backup and a repair followed,
and then the other lost power. All 200 rows were live, but a backup was held, and `latest` and `latest-point` were refused. The refusal of `latest-point` named the refused point as the last before the loss.

**Cause.** A closed gap counts until a backup lists it, because a node does not report whether its repair preceded the other's loss. In the opposite order, rows are lost. Lost files have always behaved like this.
By reading, the contradictory refusal comes from `LossPoints.listKnownLossesBefore`, which takes the closed gap's ID for a new loss.

**Not fixed.** The earlier fix stays, because the three losses that it reports are worse than this false alarm. A closed gap would have to name the loss IDs that its repair's peers had, which was not tried.
`LossCheckTest.replicaThatWasRepairedBeforeTheOthersPowerLossIsIntact` is expected to fail.
