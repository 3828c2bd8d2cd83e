# A dry run took an outdated key file for damage

**Found by** an independent tester: `repository repair --dry-run` called an intact backup damaged if only the agent had the newest key.

**Cause.** An unknown key counts as damage of one copy, because a flipped key ID looks the same. It did so for both copies too.

**Fix.** If no copy is intact, `ManifestRepair` lets the key error through, as the real repair did. That costs one read for each lost object.

**Test.** `RepositoryRepairTest.dryRunDoesNotTakeAnUnknownEncryptionKeyForDamage`.
