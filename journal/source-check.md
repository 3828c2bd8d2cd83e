# Assumptions checked against their sources

The promises rest on Cassandra's internals, on S3 and on two libraries. This list was checked by a language model that
did not write the code, by reading. It is neither a proof nor the output of a model checker, and no cluster ran for it.
Cassandra's source is that of 6.0-alpha2. The gRPC and Tink files came from their public repositories, and may be from
other releases than ours.

## Cassandra

| Assumption | Our code | Source opened | Verdict |
| --- | --- | --- | --- |
| An acknowledged schema change is in the log table of a CMS quorum | `SchemaBarrier` | `DistributedMetadataLogKeyspace.tryCommit`, `AbstractLocalProcessor.commit` | Holds: `IF NOT EXISTS` at `QUORUM` precedes the reply |
| `LIMIT 1` returns the highest epoch | `MajorityEpochRead` | `ReversedLongLocalPartitioner` | Holds: the token is `Long.MAX_VALUE - epoch` |
| A listener sees each metadata before it is published, and only a snapshot skips epochs of an initialized log | `PlacementLog` | `LocalLog.processPendingInternal` | Holds |
| `lastModified` of the placements advances with every change of replication | `PlacementLog` | `AlterSchema.execute`, `ClusterMetadata.Transformer` | Holds, also if another keyspace already has that replication |
| A replacement at the same address completes its setup only after streaming | `NodeStateReader` | `CassandraDaemon`, `Startup`, `ReplaceSameAddress.streamData` | Holds: streaming blocks `initServer` |
| A flag shows a running `nodetool rebuild` | `NodeStateReader` | `Rebuild.isRebuilding` | Holds while it runs. See finding 5 |
| `TRUNCATE` discards data and saves its record under the table's monitor | `TablePinner` | `ColumnFamilyStore.truncateBlocking`, `runWithCompactionsDisabled` | Holds for SSTables, not always for the memtable. See finding 4 |
| A saved truncation record is visible at once, and none reads as `Long.MIN_VALUE` | `NodeStateReader` | `SystemKeyspace.saveTruncationRecord`, `getTruncatedAt` | Holds |
| The canonical set has the inputs of a running compaction and no unfinished output | `SstablePinner` | `View.select` | Holds. It can briefly hold the finished output too, which only duplicates rows |
| A memtable is freed only after earlier read groups close | `MemtableGuard` | `ColumnFamilyStore.Flush.reclaim` | Holds |
| Every write, deletions included, raises the memtable's operation count | `MemtableCapture` | `PartitionUpdate.operationCount`, its uses in the three memtable classes | Holds |
| A bulk entry cannot overwrite a concurrent change | `BulkCommit` | `AbstractLocalProcessor.commit`, `ForceSnapshot.execute` | Holds: it is inserted at the epoch of its own result |
| A precondition is atomic with its commit | `StatementCommit` | `AbstractLocalProcessor.commit` | Holds: each retry executes it again |
| A snapshot entry is not written to the local log | `BulkEntryRecorder` | `LocalLog.processPendingInternal` | Holds |
| Deserialization discards cells up to their column's drop time, so the merge needs no purge step | `TableLayout`, `SstableMerge` | `DeserializationHelper.isDropped`, `SerializationHeader.Component.toHeader` | Holds |
| A chunk of at least `maxCompressedLength` is stored uncompressed | `CompressedData` | `CompressedSequentialWriter`, `CompressedChunkReader` | Holds, including the padded last chunk |
| The target's SSTable version holds every saved value | `SstableBuilder` | `BigFormat.BigVersion`, `StatsMetadata`, `Cell` | Not for version `nb`. See finding 6 |
| An SSTable without a host ID does not suppress commit log replay | `SstableAdoption`, `SstableMerge` | `CommitLogReplayer.persistedIntervals` | Holds |
| The SSTables of one import become visible together | `SstableImport` | `Tracker.addSSTablesInternal` | Holds |
| The schema's `enabled` option turns compaction off and on | `FillMark` | `CompactionStrategyManager.reloadParamsFromSchema` | Holds, unless an operator overrides it through JMX |
| The startup check skips directories named `backups` | `StagingArea` | `StartupChecks` | Holds |

## S3 and libraries

| Assumption | Our code | Source opened | Verdict |
| --- | --- | --- | --- |
| `If-None-Match: *` gives 412 for an existing key, and 409 for a race that may be retried | `S3ObjectStore`, `S3Retries`, `RecordLog` | Excerpts of AWS's guide to conditional writes and of its SDK reference | Holds. `ValidatingObjectStore` also probes each server |
| Reads and listings show every completed write | `Catalog.read`, `RecordLog` | Third-party summaries only | Reported for AWS since December 2020; not checked for other servers |
| A server checks the client's chain, and a client also checks the server's name | `MutualTls` | gRPC's `AdvancedTlsX509TrustManager.checkTrusted` | Holds |
| Trusted certificates are reloaded, at most once a minute | `MutualTls` | The same class, `readAndUpdate` | Holds if the file's modification time changes |
| A segment has a random 24-byte nonce and a fixed overhead, and authenticates its associated data | `SegmentCipher` | Tink's `XAesGcm` | Holds |

Not checked: the quorums during a CMS reconfiguration, the layout of `Summary.db`, and the completion of view builds.
[transactions.md](transactions.md) has the assumptions about Accord and Paxos.

## Findings

The same review read `manager.restore.plan`, `plugin.ddl`, `plugin.restore` and `agent.restore`.

Fixed, each with a unit test:

1. An import that failed while it moved files left complete SSTables in the table's directory, unloaded. Cassandra loads
   them at its next start, when the tombstones that deleted their rows may be purged. They are now deleted.
   Both cases of `SstableImportTest` fail without the change.
2. `--datacenter west=east`, for a keyspace with `east: 3, west: 1`, kept one of the two factors without a warning. It
   is now refused unless `--replication` gives the factor.
3. `download` omitted tables dropped during the backup without saying so. It now names them.

Found by reading, and handled later:

4. With `durable_writes = false` and no automatic snapshot, `TRUNCATE` discards the memtable before it takes the monitor.
   The table option `allow_auto_snapshot = false` has the same effect as `auto_snapshot: false`. `TruncationIT`
   reproduces it, and the backup now waits for the statement: see [truncation.md](truncation.md).
5. A node counts as a replica before its `nodetool rebuild` starts, after it fails, and after a raised replication
   factor before repair. Cassandra's own reads count it too. Coverage no longer does: see [coverage.md](coverage.md).
6. A target with `storage_compatibility_mode: CASSANDRA_4` writes version `nb`, whose statistics cap deletion times at
   January 2038. An SSTable whose rows all expire, some of them later, can then count as fully expired too early. The
   merge now fails on such a value (`ExpirationCheck`, `CompatibilityModeIT`).
