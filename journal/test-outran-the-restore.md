# A test acted before the restore had finished its step

**Found by** CI. `RacingRestoreIT.successorBacksUpAgainAfterTheWriteBlockWasRemoved` dropped a restore's write block, and its next `INSERT` still met the trigger.
Three later methods then waited 10 minutes each.

**Cause.** The test polled `system_schema.triggers`. A restore commits a change, reads the schema again, and repeats until nothing differs. The test's drop came between
the commit and that read, so the restore rightly created the trigger again. No log of that run exists: the cause is inferred from the code, in which nothing else creates the trigger while the
earlier manager's backup is throttled.

**Wrong guess.** That a node had not applied the drop. `executeDdl` waits for the epoch on every node.

**Fix.** The restore logs its block once it has read it back, and the test waits for that line. It now also requires that the safety backup is repeated.

## Why it spread

The failed method left uploads throttled, so the next one never saw its restore advance. That one left a message filter, and the class's `@AfterEach` waited for schema agreement
before it cleared filters. Fifteen classes had such a method, in several orders.

| Change | Effect |
| --- | --- |
| The fixture ends faults between methods: proxies, pauses, filters, stopped processes, and the rate limit, in that order | The next method starts on a working cluster |
| A wait for a backup or restore fails once that has ended | Seconds instead of 10 minutes |
| After a method that failed by the full timeout, the class's other methods are skipped | One timeout for each class at most |

A wait does not fail when a process exits, because several tests expect an exit.

## The search for further races

Eleven classes ran while a script stopped their processes at random: managers about a quarter of the time, for 0.1 to 0.6 s, and nodes and agents for up to 1.2 s every 17 s. All 52 tests passed.
Reading about 40 classes found these, none of which has failed:

| Test | Race | Fix |
| --- | --- | --- |
| `ShuffleScheduleIT`, `RepeatedRestoreIT`, `DeniedStoreRestoreIT` | A polled `show` had to meet a restore that its rate limit kept running for 4 to 10 s. A command takes several seconds under load | Lower limits |
| `OperatorIT`, `BackupDuringRestoreIT` | They wrote rows directly after `rate-limit`. An agent that has not yet learned the limit now stores the log within seconds, and the backup then has nothing to upload | The test configures the agents first |

**Not done: `--require-all-replicas` for every backup without a fault.** That option turns off the short waits and the cuts that precede the start record, so the tests would no longer run the procedure that users get.
It also refuses a corrupt replica. Only clusters of three or more nodes can omit a node, and the classes among those read that need every node already pass the option or a longer timeout.

## Tests of the log that could pass on snapshots

The fixture waited 20 s for the bases of a new table, and then went on. That happened 21 times in a full run: `TableStatusIT` had paused renewals, and `UnreadableReplicaIT` had kept a corrupt table.
The timeout now fails the test. Under load, `TableStatusIT` went from 526 s to 169 s, of which 240 s were those waits.

## A restore with more rows than its source

Once the log outlasted a kill, `CrashIT.replicasThatCrashedTogetherCountAfterARepair` failed in a full run. It kills all replicas under the periodic commit log. They had lost the last 6 of 500 acknowledged rows,
which the stored log still had, and the test required equal rows. The restore was right, so the test now requires every live row, and only acknowledged ones.
