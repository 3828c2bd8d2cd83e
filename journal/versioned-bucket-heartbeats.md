# Heartbeats leave delete markers in a versioned bucket (open)

**Found by** an independent tester of clients and connectors.

**Trigger.** A versioned bucket.

**Effect.** Each manager leaves 17,280 delete markers a day, which slow takeovers.

**Cause,** from reading the code. `Heartbeats.sendHeartbeat` writes a new key and deletes the old one without a version ID. The
test counts those requests.

**Not fixed,** and no fix was tried. Workaround: expire them with a lifecycle rule.

**Test.** None yet.
