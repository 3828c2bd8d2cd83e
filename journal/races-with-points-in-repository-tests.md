# Cluster tests raced with recovery points and slow nodes

**Found by** reading the tests of the packages `repository`, `retention`, `manager`, `continuous`, `agent`, `plugin` and `local`, and asking what a point or a stall
at the worst moment does. CI had met none of these. In each case the product is right. No assertion has changed.

These three failed once a delay of 33 s put a point into their window:

| Test | Race | Fix |
| --- | --- | --- |
| `BucketPolicyIT.managerCleansUpButCannotDeleteARecord` | A point between a backup and its expiry pins it, so cleanup keeps it | Points are paused meanwhile |
| `RecoveryIT.adoptionBeforeTheRestoreExpiresAndHidesNothing` | A point after the last backup becomes the source that `recovery_pending` names | Points are paused until the adoption |
| `LogControlIT.oneManagerTurnsItOffAndCleanupKeepsOnlyWhatBackupsNeed` | A point pins the log for the window of the stopped manager | That manager has `window: 0` |

These follow from the code, and were not reproduced:

| Test | Race | Fix |
| --- | --- | --- |
| `LostObjectIT` | `schedule pause` does not end a running point, which can notice or miss the deletion that follows | The manager restarts after the pause |
| `AccordIT`, `BaseValidityIT`, `DamageIT` | A backup [omits a slow node](gap-test-omits-slow-node.md) that the test needs | `--require-all-replicas` |
| `CorruptComponentIT` | The same, but coverage must be `quorum` | `unreachable_node_timeout` is 2 minutes |
| `RetentionIT`, `DamageIT` | `Files.walk` fails if a heartbeat's temporary file vanishes | A traversal that tolerates it |
| `ContinuousBackupIT.oldOrEmptyStateDirectoryLosesNoRow` | It writes files back into a directory that the agent may have deleted | It creates the directory |

**Wrong guesses.** `CrashIT`, `ReplicationGapIT` and `SaturatedStoreIT` expect coverage `all` of a default backup. Their gaps or single replicas make coverage need every node,
so it waits. In `FullRepositoryIT`, a point takes nothing from the space reserve.

**Left.** A background cleanup could overtake the one whose `deleted_bytes` `FullRepositoryIT` bounds, but it starts later and does the same work.
The campaigns of the package `fault` were not read.
