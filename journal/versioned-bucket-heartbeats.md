# Heartbeats left delete markers in a versioned bucket

**Found by** an independent tester of clients and connectors. Each manager left 17,280 a day, and every listing of the heartbeats had to skip them.

**Cause.** `Heartbeats.sendHeartbeat` writes a new key and deletes the old one, without a version ID.

**Fix.** The S3 store remembers the version ID of each heartbeat that it writes, and deletes that version. `manager.json` allows this for heartbeats only.
With an older policy or an object lock, the manager warns once and deletes as before. Overwriting one key was rejected: it leaves as many noncurrent versions.

**Cost.** None. The last heartbeat of a killed manager still leaves one marker.

**Test.** `S3FailureTest.heartbeatIsDeletedByItsVersionUntilThatIsDenied`.
