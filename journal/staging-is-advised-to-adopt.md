# A staging cluster was advised to take production's repository

**Found by** an independent tester who played a new customer. On a cluster that only restores from another one's repository, `status` gave
`repository adopt` as the remedy. In a script that command asked nothing, and stopped production's backups.

**The advice.** A read-only restore leaves nothing in the catalog, so each node records that it has taken part in a read-only or renamed restore. An unrelated
cluster with such a node gets a remedy without the command. The record is permanent: after a rehearsal, a real recovery finds the command in the manual and in
the refusal of a backup. A cluster that has the owner's disks keeps the advice, because an owner restores under other names too, and may then move.

**The guard.** Without a confirmation, the manager lists the owner's heartbeats for up to 15 s, which is three idle intervals, and refuses if one changes.

| Option | Why not |
| --- | --- |
| Always require `--yes` | Breaks the scripts that recover from a disaster |
| The age of the newest backup or heartbeat | Compares two machines' clocks |
| The manager's own count of silent polls | A manager that has just started takes a dead owner for alive, and that is the case of a disaster |

**Cost.** 15 s for an adoption without `--yes`, if the former managers were not stopped in an orderly way. An owner whose managers are all down or stalled is not protected.

**Tests.** `OwnershipIT.secondClusterWithTheSameNameAndHostIdIsRefusedUntilItAdopts`, `CloneIT`, and `RecoveryPointIT.adoptionHoldsTheWindow`.
