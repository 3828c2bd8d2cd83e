# A restore during an upgrade left view rows out

## Symptom

An independent tester of upgrades restored a view with one of three agents upgraded. It completed, and nodes lacked up to 349
of 2,000 view rows.

## Cause

The plugins' division of work had changed, and the manager refused only agents that lacked a whole call.

## Fix

The agent and the plugin each report `RestoreProtocol.VERSION`. They report separately, because a plugin loaded with
`-javaagent` outlives its agent's upgrade. A restore or dry run is refused if an answering node has another version. A
running restore treats such a node as unreachable.

## Cost

No restore starts between the upgrade of the managers and that of the last agent or `-javaagent` node, unless the old agents
are stopped. Backups are unaffected.

## Test

`RestoreProtocolVersionTest`.
