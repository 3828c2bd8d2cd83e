# The spool

While the store was down, the log stayed in the node's segments, up to `commitlog_total_space`. At 17 MB/s, 8 GiB last eight
minutes. An hour is 61 GB of segments, or 15 GB compressed.

| Question | Choice | Rejected |
| --- | --- | --- |
| What is spooled | The plugin's responses, with zstd level 1 and its checksum. The tail reads them in place of the plugin, so runs, pacing and cuts are unchanged. They are compressed twice, only after an outage | Encoded runs: uploads, retries and memory limits would each get a second state. More segments: four times the space, on the commit log's volume |
| Where it starts | At the checkpoint, so it also holds the pending runs and outlasts the agent. One response is trimmed when it is read back | After the pending runs: no segment could be released without making an agent's restart a gap |
| When | Three runs are pending, and a write has failed or the lag is a minute | Always: a synced write each second on every node |
| Encryption | The repository's own, over a directory store | A key in memory: a restart of the agent would be a gap |
| Limit | Half of the free space above the minimum, and deletion below the minimum | A size option, which has no right default |

The shipping task waits up to 2 s after each failure, which would limit the spool to one response of 4 MiB in that time. So it
reads the whole backlog before it reports a failure.

A resumed plugin detects a rollback only by the position of its first call, and the spool starts before the pending runs. Its call could
therefore pass that check, and join two histories. Until the spool has reached the tail, each of its reads follows one at the tail's end.

## Measurement

One run of a temporary harness, with one node, S3Proxy and `commitlog_total_space: 384MiB`. Neither the agent nor the manager
reached the store for 332 s. Meanwhile 30,000 rows with 605 MB of text were written, and the agent and Cassandra were each
restarted. The spool had 84 MB in 225 files, and the node kept one segment. The next backup took 3.8 s, used the old base, and
restored 30,000 rows. A whole hour runs only on a simulated clock, in `LogSpoolTest`; 17 MB/s was not measured.
