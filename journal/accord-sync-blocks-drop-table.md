# A backup delayed the drop of an Accord table

**Found by** an independent tester of transactions under faults: `DROP TABLE` during a backup waited for `accord.durability_txnid_lag`.

**Cause.** `ShardDurability` runs one sync point at a time for each shard. It gives a request an ID above the request's bound, and
holds the shard until that ID is older than the lag. The backup's bound is the newest transaction, so it held the shard for the whole lag.
The drop's own bound is old, and would not have waited.

**Fix.** `AccordSync` waits until its bound is older than the lag, by Accord's clock, and only then requests the sync point, which starts
at once. A drop can still queue behind a sync point that is running, as behind Accord's own periodic ones.

**Cost.** Up to one poll interval, 100 ms, for a backup that already waits 5 s.

**Test.** `AccordDropIT`, with the history and the assertion of the former known issue: a lag of 120 s, and a drop with a timeout of 30 s.
It waits for the plugin's new log line as well as for Accord's, which now comes only after the lag.

**On three nodes.** A drop that was issued 4.6 to 7.9 s into a backup, when its sync points run, took 2.6 to 4.2 s in nine runs. Five drops without a backup took 2.3 to 4.9 s. The machine was loaded.

**Later replicas** used to wait for the lag and their rank from the start of the call. Their turns now count from the time at which the bound is older than the lag, so on an idle table the third
replica starts after 2 s instead of 7 (from the code, not measured).
