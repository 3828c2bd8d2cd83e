# A node without an agent did not know the table after `completed`

## Symptom

`LaggingCoordinatorIT` got "unknown table" for 0.4 s after a restore, and had been changed to wait. An independent tester of
restores saw it only on pending nodes.

## Cause

The restore waited for schema agreement through the agents. A node whose agent is down still serves clients.

## Fix

A CMS member asks each such live node for its epoch through Cassandra's messaging, which also makes it fetch the log. The
test's wait is removed.

## Cost

A node that is up but cannot fetch the log delays the end of a restore by 30 s, and then counts as unreachable.
A wait without a limit was rejected: a restore must go on without a node whose agent is down, and `GrantRestoreIT` requires that of a node that cannot fetch the log.

## Test

`ReplicaStateAfterRestoreIT.nodeWithoutAnAgentHasTheTableWhenTheRestoreCompletes`.
`nodeThatCannotFetchTheLogHasTheTableWhenTheRestoreCompletes` is the expected failure for a node that lags longer.
