# After a restore into a truncated Accord table, a crash deleted the restored rows

**Found by** an independent tester of restores. Clients deleted and overwrote rows, truncated the table and restored it. After `SIGKILL` and a start with
`stop_marker_failure_policy: UNSAFE_STARTUP`, the node had none of the restored values.

**Cause.** Accord replays its journal from the save point of the last drain, and ignores truncation records. The replayed writes are newer than the restored rows.
It is the third replay of this kind, after [Paxos](paxos-state-deletes-filled-rows.md) and [the commit log](replay-deletes-filled-rows.md).

**Fix.** A fill is refused if a replica has ever truncated the Accord table, or flushed rows of it since its start. An empty table without either has had no write since the last drain,
because a replay after a crash would have refilled its memtable. `--replace` gives the table a new ID.
Refusing every Accord table was rejected, because it would also refuse a schema that was created just before the restore.

The first version counted memtable switches. An independent tester of the fix showed that a schema change switches an empty memtable too, so it now counts flushed bytes.

**Test.** `TransactionalReplaceIT.accordTableIsFilledOnlyIfItHasHadNoTransaction`.

**Cost.** Such a table needs `--replace --skip-safety-backup`. A table that has completed a migration from Accord is not refused; whether Accord replays into it was not tested.
