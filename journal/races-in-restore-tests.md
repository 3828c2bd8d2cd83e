# Four races in the tests of restores

**Found by** a reader of the cluster tests of restores, schemas and operations, who asked what each does if a recovery point starts at the worst moment,
or a process stalls for 3 s. None has failed CI, and none was reproduced: the causes come from the product's code, which is right in each case.

| Test | Race | Fix |
| --- | --- | --- |
| Every user of `Restores.blockDownloads` | It read each file of the repository, including the temporary file of a running upload, which can vanish after the listing | It skips temporary files |
| `UnreadableReplicaIT` | It needs three nodes in each backup, but a continuous backup [omits a slow one](gap-test-omits-slow-node.md). And a point can record the packs that `aNodeWhoseOwnFilesAreLostReadsTheOtherReplicas` deletes, after which `--own-files` is refused | `--require-all-replicas`, and no points during that case |
| `RacingRestoreIT.replaceThatEndsAfterTheDropNamesTheCommandThatUndoesIt` | It had to make a node lag during the safety backup, which takes about a second with continuous backup. Otherwise the restore completed | A rate limit suspends the safety backup. That needs 100 more rows, which the undo must also restore |
| `GrantRestoreIT.cancelledReplaceDoesNotUndoARevocation` | It waited for the release of any restore, which is right only while no earlier case has a failed one | It waits for its own |

**Wrong guesses.** That `status` names an unfinished table only after the restore's release: the end suffices. That a completed restore appends
a release between two audits: its end record includes the release. That `InstallIT` and `TopologyRestoreIT` can lose a slow node: with two replicas, coverage needs each.

[A later review](remaining-races-in-tests.md) found more.
