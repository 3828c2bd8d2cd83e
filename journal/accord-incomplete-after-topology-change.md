# After a decommission, backups of Accord tables stay `incomplete`

**Not fixed.** No fix was attempted.

**Found by** an independent tester of the operator's tools, in 3 of 3 runs: RF 3, one table with `transactional_mode = 'full'` and about 18 transactions per second; a fourth node joined, and another was decommissioned.
Up to 15 consecutive backups were `incomplete` with `accord_table`, for 7 minutes until the run ended. Without the topology change, 11 of 11 were `restorable`. It also showed at RF 1 and 2, and after a bootstrap.
Every backup that the tester restored had all acknowledged rows.

**Cause,** from logs and not proven. Some ranges of `AccordSync`'s request reach only `Self/MinorityQuorum`. Accord retries them after 20 and 30 s, beyond the timeout of 30 s, and each backup starts anew.
Cassandra itself was unhealthy meanwhile: a scan returned 1,360 of 3,024 acknowledged rows, although reads by key succeeded. So the refusal may be right.
The case was not run without schemafence, so the backups' sync points may contribute.

**Suggested fix.** First repeat it without backups during the topology change, and see whether a restart or a repair ends it. If Accord's retries succeed, let `AccordSync` wait for them within the backup's deadline.

**Test.** None yet. It needs a cluster under load.
