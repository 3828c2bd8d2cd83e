# Seven store requests in a row

## Problem

At 120 nodes a backup took 14.5 s, and the machines mostly waited. Reading the code, and a store that delayed each request by 100 ms,
showed 17 serial requests on three nodes. Two of the steps ran 32 and 16 requests at a time, so 120 nodes needed 27.

## Changes

Counted from the code; the sum is measured by `StoreRoundsTest`, on 3 and on 120 simulated nodes.

| Change | Serial requests saved on 3 nodes; on 120 |
| --- | --- |
| The pinned schema is checked in one round beside the cut, and its new layer is stored beside the node manifests, whose agents get a delta | 6 |
| The manifest's bytes come with the reply | 1; 4 |
| The listing after the manifest, and the manager's read of every manifest's first byte, become one audit after the root manifest | 1; 8 |
| The catalog's last record is checked beside that audit | 1 |
| The start record's mirror overlaps the node manifests, and its other two requests the cuts | 1, and the log's tail |
| The catalog's read after the capture sends its three requests at once, beside the node manifests | 3, where the schema check had not hidden them |

The cut also returns the node's state, which saves one fan-out, and the purge check joined the read of the truncation records, which saves another.
`FinishAttempt` is sent after the barrier, without a call for the upload's progress before it.

## On real nodes

Three nodes and two managers on a loaded machine, with every response of the S3 server delayed by 300 ms, so that the delay dominates. Eight backups took
2.27 to 2.44 s from the manager's list of members to the commit, which is seven requests and 0.2 to 0.3 s. Six had a schema change, and three of those a counter table's upload too; neither added a request.
By the count above, 0.3.0 would take over 5.1 s.

Then the repository was rolled back 29 times, with the audit's budget of a large cluster. Each time, all processes were paused before or during a backup, and every object of up to the last 8 s was deleted,
but none from before the last catalog record. Nineteen rollbacks took objects. Three backups failed for a lost root manifest, and the other 26 passed `verify --read-data`.

## An unreadable object stopped every backup

The audit reports losses beyond the pinned manifests, and an agent repeats a finding until a backup commits. The manager reads each such object again before the root manifest.
`BackupDuringRestoreIT` makes old packs return I/O errors, and every backup then failed, though none needed them. The manager now keeps those suspects, and retries in the background.
It forgets them at a restart, after which only `verify` or a restore marks the older backups.

## What we did not build

| Option | Why not |
| --- | --- |
| Six requests, with the node manifests beside the start record | Cleanup deletes the objects of a writer that no record names. Manifests wait for the record, though not for its mirror |
| Holding the cut's uploads until the record is stored | A table without a base, such as a counter table, would add two requests. They go under the upload session instead |
| Keeping the cuts if the start record lands later with equal pins | Damage that was recorded in between would be neither in the request nor after the start. Such a race is rare, and costs one cut |
| Reading each manifest back once per agent process | The agent's `HEAD` of the root manifest proves the shared repository in every backup, without state |
| Ending the attempt with the audit | A recalled node needs new manifests of the others, but no new cuts |
| Checking the last record beside the start record's write | After a rollback, the record would leave a gap in the log |

## A node that dies after its upload

The first design needed every saved node's agent after the root manifest. In a first backup of hours, a node that had finished early and then died would have been lost,
which 0.3.0 had kept. So a node that waits a second is audited early, and the manager can stand in for it at the end.

## The manager's own work

`BackupCostTest` runs one thread against empty agents, and hands the event loop one answer at a time, which is its worst case. Bytes are those allocated for an unchanged backup,
the agents' included. CPU is the lowest of 40 or 80 backups on a machine with a load of over 100, so it is good to a factor of about 1.5.

| Nodes, tables | 0.3.0 | Now |
| --- | --- | --- |
| 120, 900 | 12.4 MiB, 16 ms | 12.2 MiB, 24 ms |
| 120, 9,000 | 21.2 MiB, 58 ms | 12.5 MiB, 30 ms |
| 1,000, 900 | 98.5 MiB, 140 ms | 101.7 MiB, 185 ms |

The work no longer follows tables, thanks to the indexed schema. We expected the event loop's conditions, which scan all nodes after each answer, to dominate at 1,000 nodes.
They take under 15%. The coverage of one replication setting takes 28%, and is linear in token ranges. Neither was changed.
