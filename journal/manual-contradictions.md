# Pages of the manual contradicted each other

**Found by** an independent reader of the manual of 0.2.0, who listed 22 cases. A reviewer compared each with the code, by reading.

**Cause.** A change updated the page of its feature, and not the summaries on other pages.

**Fix.** The untrue page was corrected. Where the system does not keep a promise, the promise stays. No test compares pages.

| Subject | What the system does | Result |
| --- | --- | --- |
| Full store | `StoreErrorKind.FULL` is not retried, so the backup fails | reliability.md corrected |
| Metadata copies | A recovery point's entry and node manifests have no copy. The loss of one removes or damages that point | **Open.** Backups have both copies, and the next point follows in 30 s |
| Low disk space | Only that node's attempt fails | configuration.md corrected |
| `latest` | It depends on the command | cli.md and recovery-points.md link to the definition |
| Exit code 3 | Also for `damaged` | cli.md corrected |
| Confirmation of `repository adopt` | It asks only on a terminal, and accepts `--yes` | cli.md corrected |
| Who may adopt | An administrator, through a manager | ownership.md corrected |
| Keys that are written twice | Records are never deleted. Repair overwrites damaged objects, and an unacknowledged record is sent again | design.md now states the rule that cleanup needs: a backup's objects get new keys |
| Turning continuous backup off | One manager stops the log. Points stay while any manager has a window | continuous.md corrected |
| Interval of points | 30 s, or a tenth of the window if that is less | Stated beside the setting |
| Clocks | Truncation records are compared by their age on each node's own clock, and repairs [use one clock](repair-order-by-clocks.md) | True of leases, truncation checks and repairs. Paxos repair has a [known issue](paxos-repair-races-with-truncation.md) |
| Wait for a missing node | `RoleCopier` adds up to 8 s | backup.md and reliability.md corrected |
| A schema describes every file | No schema describes an imported file with a column that its table never had. That backup is `incomplete` | design.md lists the case. Views that Cassandra rejects are a [known issue](definition-validation.md) |
| Never a wrong answer | See [the documented limits](documented-limits.md) | Promise kept. The remainders are listed there |
| Restorable only if it restores | Points [check their objects](points-reference-lost-object.md) | Fixed. Changed bytes are a [known issue](damage-of-points.md) |
| Roles are always saved | Not while their only replica is down, which no backup can avoid. `status` reports `roles_not_saved` | backup.md links to that condition |
| A completed restore is readable | At `QUORUM`, and from every reachable replica. The result names the others | Unchanged: the next sentence of restore.md gives the condition |
| Failover of a restore | Not with `--read-only`. Accord tables and views need all replicas | reliability.md corrected |
| Audit | `restore --read-only --replace --skip-safety-backup` replaces tables, and neither the catalog nor the manager's log has the token's name | Fixed: the log has it, and the owner [refuses those options](backup-between-drop-and-create.md). `RestoreCommandsIT.readOnlyRestoreRecordsTheTokenName` shows it |
| Clones | An identical clone can pass for the owner | [Known issue](identical-clone.md) |
| Store outages | The log continues while the spool fits | continuous.md corrected |
| Changed descriptor | Not every change is noticed. But a host with a key file refuses a missing or wrong `key_check`, and an unknown version | encryption.md says so |

Three later changes had outdated other statements, which are corrected too: the spool's encryption, the size of the gossip state, and the
price of requests with `window: 0`.

**Expected to fail:** `DirectoryFaultsIT.pointSurvivesTheLossOfItsEntry`.
