# A peer that was down passed for a crash survivor

Found by an independent tester of faults under load, and a tester of topology changes for the paused peer.

A node was killed just after a peer had stopped or returned, or while a paused peer dropped its writes. `status` was clean, and a
backup without the third node was `restorable` and lacked 8 of 136, 77 of 2,374 and 199 of 200 acknowledged rows.

## Cause

The plugin stored its live peers once a second, and closed a crash's gap if they had kept running. But a crash loses up to a sync
period of writes, and a running peer need not have applied them.

## Fix

`CrashLedger` and the manager's survivor quorums are deleted. Each stop without a recorded drain opens an ordinary gap until a repair.
The exception for a datacenter whose replicas are all saved is gone too: a write at `QUORUM` can survive only in another one.

A delay before a peer counts as live was rejected, since it covers one of the three triggers. We first meant to keep the exemption
for `batch` and `group` sync; [skipped-replay.md](skipped-replay.md) says why it went.

Tests that asserted the old rule now assert the new one: `CrashIT`, `CoverageCheckTest`, the first case of `DiskLossIT` and
`UnobservedRewriteIT`. The fault campaign runs no repair, so it accepts `insufficient_coverage` when it has killed one node and then
faults another.

An independent tester of the upgrade then saw a new manager trust the old inference of a node that still had the plugin of 0.2.0.
Such a node is now `unchecked`, so during the upgrade a backup can need every replica.

## Cost

Each crash needs a repair. Until then `status` names the node, and a backup needs the range's other replicas.

## Tests

`CrashIT`, `CrashMonitorTest`, `CoverageCheckTest`, `SavedReplicaTest`.
