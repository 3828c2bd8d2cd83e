# Bases across a crash

## Problem

A SIGKILL ended the log. The node uploaded every SSTable that compaction had written since its bases, which with bases of several days is most of the node.
It also forgot when its rows had arrived, so all of them counted as new writes, and **its peers** discarded the bases of every table that had purged a tombstone:
40 MB against 2.5 KB without the crash, for a table of 20 MB. [Design](../docs/design.md#why-a-base-outlasts-a-crash) has the argument for the result.

## Options

| Option | Verdict |
| --- | --- |
| Read the old segments | A killed process leaves no provable end, and a compressed or encrypted segment lacks its buffer. The replay puts the same rows into SSTables anyway |
| Write the seal every few seconds | Each table that has compacted since loses its base, and those are the busy ones |
| Add the generations to the SSTable inventory | The two listen separately, so a kill between them leaves a compaction without its purge bound. The inventory must also forget an input earlier than the generation may |
| **A journal that the generations write, under their monitor** | One record has the files and the state that reflects them. It also replaced the seal's own listing of SSTables |
| Continue after a power loss too | Each end of a generation would need a sync before the next read of the log, and a `forcecompact` just before the loss stays undecidable. With an unchanged boot ID the page cache orders everything, and no sync is needed. Not built |
| Take S from the agent's last read instead of its stored position | Fewer tables would fail the rule on removed SSTables, but a kill of the agent with the node would be a gap |

The history of writes is valid with any prefix of the journal, because an unknown SSTable counts as new. So peers keep their bases after a power loss or a gap too.
The exception is a kill in the milliseconds between a compaction's commit and its record, whose output then counts as new.

## What the first design missed

- **A cut from before the crash.** The agent reads the positions that the crash has taken as an empty range. A cut among them that was still waiting for the store would have ended with
  neither those records nor the joining SSTables. The response names the range, and the agent fails such a cut.
- **Positions must not repeat.** A base can have been pinned beyond the last read. The log goes on 32,768 segments later, more than it can have unread.
- **Counting additions.** A base's generation is a random value plus its number of added SSTables. After a rollback, another addition could get the same number. A base of an earlier plugin instance
  may now only be at or below the recorded number, by as many additions as join again. That also keeps the bases through a second crash before the upload.
- **A deadlock, by reading.** The journal first recorded the truncation time. Cassandra holds that lock during a flush, and the flush threads would have waited for it.
  Truncations are observed anyway, so only the seal has the time.
- **A torn record parsed.** protobuf's `parseDelimitedFrom` accepts a message that ends between two fields. A test that cuts the file at every byte found it. The inventory had the same defect.
- **A restore can have more than the cluster.** `CrashIT` kills all replicas at once, and its restore then had six acknowledged rows that each of them had lost. It now requires the live rows, and no row that was not written.
- **Cassandra replays purged tombstones.** After `forcecompact` has left a table without files, nothing marks its part of the commit log as flushed. The first test of a write after a purge
  therefore had nothing to hide, until it dropped a table to delete the segments.

## Measurements

`bench crash --api --megabytes 200 --heap 1500m --write-rate 500 --window-seconds 45`, once, at a load of about 200 on 32 cores, so only the bytes mean much. The node had 97 MB.

| Figure | Result | Goal |
| --- | --- | --- |
| Tables that kept their base | 99 of 101 | |
| Uploaded by the crashed node beside its log | 26 MB, or 27% | 5% |
| Of that, the SSTables that joined the bases | 4.5 MB | |
| Of that, the first backup after the restart, with the snapshots of two tables | 13.6 MB | |
| Uploaded by each peer beside its log, with all manifests | 0.3% | None |
| Slowest of 29 backups; oldest point | 1.03 s; 32 s | 3 s; 45 s |

The two tables were the counter table, and the busiest one, to which the workload had added a column while the node was down. So the rule on definitions, and not the one on
compactions that I had expected, decides the cost under frequent schema changes. The startup watch sees each epoch that the node catches up on, so it could apply the usual rule for schema changes instead.
The branch `crash-open` does that. It passes `CrashContinuityIT`, and its gain is not measured.

| Campaign | Kills | Rows checked | Differences |
| --- | --- | --- | --- |
| `TableKindsCampaignIT` with `kills`: seed 21, `periodic`, 5 rounds | 10 | 10,074 | 0 |
| The same: seed 22, `batch`, 4 rounds | 4 | 7,252 | 0 |
| `ContinuityCampaignIT`, seed 5: crash, old-running-disk, replace-plugin, kill-during-start, crash-without-plugin | 7 | 393,482 | 0 |

In the last, only the rollback and the process without the plugin caused gaps.

## Tests

`CrashContinuityIT` has a purge before the crash with a later, older write; a purge that the log lacks; a row that only the log has; and the peer's base.
`ReadLogIT`, `LogShipperTest.failsOnlyTheCutWhoseRecordsACrashHasTaken`, `JournalContentTest`, and the [campaigns](../docs/reliability.md#the-continuity-campaign).
