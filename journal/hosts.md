# Hosts that differ from the test kit's

`HostEnvironmentIT` and `AttachIT` ran against the earlier code first.

| Host | Before | Change |
| --- | --- | --- |
| A private `/tmp` | The plugin never loaded; the node printed 42 thread dumps in about 90 s | Attach through `/proc/PID/root/tmp`: no dump |
| Different listen and broadcast addresses | The agent listened on one, and the manager called the other | The agent listens on both where it can, and the manager probes both |
| 15 loads of the plugin | 16 class loaders after a full collection | 1 |
| Cassandra on JDK 11 with `-javaagent` | The JVM aborted | The loader package is compiled for Java 11, and refuses |
| The manager on JDK 25 | Did not start | The launcher passes `-XX:OldSize` only to JDKs that have it |

## An attach client of our own

JDK 17's client uses the node's `/tmp` only if the node is in another PID namespace; JDK 25's source always tries it. A
symbolic link in the agent's `/tmp` was considered, but it leaves a file in a shared directory and still signals at each
attempt. The protocol is five strings on a Unix socket, so `NodeJvm` implements it and sends one signal per process.

The JDK's client reads `hsperfdata` to learn that attaching is disabled, so the first version of the test for repeated
signals saw no dump at all on the old code. `-XX:+PerfDisableSharedMem` removes that file. `NodeJvm` reads the command
line instead, and a flag from an options file costs one dump.

## The leak

`BulkEntryRecorder` stayed in Cassandra's set of log listeners, which has no method for removal. It is now removed by
reflection. The test takes a snapshot and changes the schema under each instance, so it catches later listeners too.

## The Java version

The launcher first read the JDK's `release` file, but conda-forge's JDK 11 has none. `java -fullversion` starts no JVM: 50
calls took 0.45 s on a heavily loaded machine.

## Dead managers

Idle heartbeats and observations were 20 polls apart, and a manager was down after 60 silent ones, so up to 80 s. They are
now 5 apart with a limit of 20. An idle manager makes 0.6 heartbeat requests a second in place of 0.15 (calculated).
