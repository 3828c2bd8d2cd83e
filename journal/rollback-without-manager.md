# A rollback while no manager ran went unnoticed

**Found by** a review of the documented limits. Backups and holds vanished silently, and a policy could then expire a formerly held backup.

**Cause.** Managers have no state, and a consistent older copy holds no evidence.

**Fix.** The owner's managers give each agent a mark: the catalog's ID, its newest position and hash, and its repairs. The call compares
and sets, so a mark is replaced only after a manager has found its record. If the record is missing, the manager writes the usual witness.
Maintenance waits for the first exchange. The ID covers the first record and the address, so a repository that was emptied or moved on purpose is no rollback.

The position in `ConfigureLog` did not suffice: it is only in memory, has no hash, and is not sent without continuous backup.

**Cost.** One call to each agent and one read for each new record, at most once a second.

**What remains.** Records of the last two seconds before the last manager stopped may have no mark. A rollback of all agents' disks together
with the repository leaves no evidence anywhere.

**Test.** `CatalogIntegrityIT.rollbackWhileNoManagerRunsIsNoticed`.
