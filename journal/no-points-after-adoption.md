# No recovery point followed an adoption

**Found by** an independent tester of installation and upgrades. After the documented recovery, nothing was saved until the schedule's next
slot, and `status` was clean.

**Cause.** The former cluster's backup filled the current slot, and the log starts only after the owner's first backup.

**Fix.** If a former owner's backup fills the slot, the millisecond after it serves as the next, so the new owner backs up at once.

**Failed attempt.** Freeing the slots in the catalog gave one slot two restorable backups, which `TwoOwnerSimulationTest` forbids.

**Cost.** That first, full backup starts at the adoption, not at the next slot.

**Tests.** `SlotSelectionTest.adoptionIsFollowedByOneBackupInTheSameSlot`.
