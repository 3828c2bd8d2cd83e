# Observing a node from its start

## Problem

Even with `-javaagent`, the plugin began when gossip did: after the replay of the commit log and the first compactions. It inferred what had happened
from byte counts in `system.compaction_history`, commit log intervals, deletion records and timestamps. Eleven journal entries corrected those rules, and six known issues remained,
three of them with lost data. Each stricter rule brought false reports of `files_lost`, and each looser one hid a loss.

## Getting in before the replay

| Option | Verdict |
| --- | --- |
| Compare directories in `premain` itself | It must parse `cassandra.yaml` or initialize Cassandra's classes out of order. Recorded paths fail for a moved directory, which is one of the bugs |
| A `StartupCheck` service in the jar | An official hook, but a class that implements Cassandra's interface keeps another version from starting if that interface changes. It also precedes the tables |
| Rewrite bytecode | The plugin promises not to |
| **A listener for MBean registrations** | The JVM calls it on the registering thread, and it cannot fail the start. `Commitlog` is registered before any SSTable is opened, and `CMSOperations` after all tables are, with compaction disabled, before the replay. If either is missing, the start counts as unobserved |

## Holding compaction

The plan was `cassandra.autocompaction_on_startup_enabled=false`, and enabling each table later. But `enableAutoCompaction` ignores `'enabled': false`, the same key in `cassandra.yaml`
overrides the property, and a `nodetool disableautocompaction` in between cannot be told from the plugin's own. The strategy manager has a second flag, `pause`, which Cassandra uses for `TRUNCATE`.
Using that leaves every setting alone, so no rule has to restore one. A manual compaction still runs, and costs its table the base.

## What is compared

- **SSTables.** A recorded one that the node has not opened is lost. Cassandra releases a compaction's inputs *before* it reports the change, so they can be deleted before the
  record is written. The inventory therefore forgets an input at `SSTableDeletingNotification`, which precedes the commit, and syncs that.
- **The commit log.** The plan was to record segment IDs. Checking the effect is simpler, and also finds a corrupt or skipped segment: a table with recorded unflushed writes
  must get a flush whose header has their lowest timestamp. That rule existed, and was exact except that a compaction could replace the flush first.
- **A process in between.** Each start flushes system tables with its own segment IDs. The plugin keeps an upper bound of its process's IDs on disk, 1,000 ahead. An ID above
  that and below the current process's is a process without the plugin. The gossip generation looked simpler, but a metadata listener raises it before the plugin can read it.
  Each such period renews an ID that all records carry, so no file has to be deleted in a particular order. A plugin that stops listening, after a failure or for
  its replacement, deletes one record, so that a restart finds such a period too. At first the drain hook outlived a failed start and wrote that record again, which gave a false `files_lost`.

A period without the plugin is the gap `crashed`, not `files_lost`: at one replica the latter would refuse `restore latest` after each such restart.

## The option

A JVM exits if it cannot load a `-javaagent` jar, and testing that the file exists does not cover one that is being unpacked. So the line in `cassandra-env.sh` runs `java -javaagent:JAR -version` first.
`nodetool` sources the same script, and pays for that JVM too. `JAVA_TOOL_OPTIONS` would allow paths with spaces, but would load the plugin into `nodetool`.

An agent with `agent.plugin_socket` never attached, so an upgrade left the old plugin until the next restart, without a reader of its log. It now replaces a plugin of another build.

## Cost

- A node that starts without the plugin always needs a repair and new bases. Before, a drained restart with an attached plugin usually needed neither.
- An offline `sstableupgrade` or `sstablescrub` gives `files_lost`.
- In a replacement of the plugin, a table that is flushed or compacted between the two gets a new base.
- One sync for each input of a compaction, beside Cassandra's own two.

## Tests

`DiskLossIT`, `UnobservedRewriteIT`, `CrashIT`, `ContinuousRestartIT`, `MixedVersionIT`, `HostEnvironmentIT`, `JavaAgentOptionTest`, and
`CrashContinuityIT.pluginThatFailsAfterItHasPausedCompactionLeavesItRunningAndCausesAGap`.
