# A rollback while no manager ran went unnoticed

**Found by** a review of the documented limits. Backups and holds vanished silently, and a policy could then expire a formerly held backup.

**Cause.** Managers have no state, and a consistent older copy holds no evidence.

**Fix.** The owner's managers give each agent a mark: the catalog's ID, its newest position and hash, and its repairs. The call compares
and sets, so a mark is replaced only after a manager has found its record. If the record is missing, the manager writes the usual witness.
Maintenance waits for the first exchange. The ID covers the first record and the address, so a repository that was emptied or moved on purpose is no rollback.

The position in `ConfigureLog` did not suffice: it is only in memory, has no hash, and is not sent without continuous backup.

An independent tester of that fix found that a rollback of only recovery points still went unreported across a manager's restart, because only its
memory knew them. The mark now also names the manager's newest point, whose absence is `points_lost`. Points, which can expire others, wait for the first exchange too.

**Cost.** One call to each agent for each new record or point, at most once a second, and one read for each new record.

**What remains.** Records and points of the last two seconds before the last manager stopped may have no mark. A rollback of all agents' disks together
with the repository leaves no evidence anywhere, so no fix is possible for it: every input equals that of an ordinary restart at the earlier time.
Closing the two seconds would make each command wait for an agent's disk, and was not tried.

**Test.** `CatalogIntegrityIT.rollbackWhileNoManagerRunsIsNoticed`, `DataLossIT.lossOfPointsWhileNoManagerRunsIsReported`.
`CatalogIntegrityIT.lossOfAHoldThatNoAgentHasAMarkOfIsNoticed` is expected to fail. It shows that the interval without a mark also lasts for as long as no agent answers.
