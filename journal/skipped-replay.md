# A replay that skipped entries left no gap

Found by a review of the documented limits; an independent tester of topology changes reproduced it.

Under `ignorereplayerrors`, a killed node skipped a corrupt part of its commit log. A `restorable` backup had 1,966 of 2,000 rows.

## Cause

A crash was assumed to lose only its last writes, which a survivor had, and none with `batch` or `group` sync.

## Fix

Every stop without a drain opens a gap, in every sync mode. After a drain, there is nothing to replay.

Testing for the flag was rejected. Cassandra also ignores errors at the end of the last segment and under
`commit_failure_policy: ignore`, a segment can be missing, and `durable_writes` can have been off until just before the crash.

## Cost

A crash needs a repair with `batch` and `group` sync too.

## Tests

The first case of `DiskLossIT`, whose nodes use `batch` and `ignorereplayerrors`.
