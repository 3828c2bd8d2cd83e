# What hedging and the failure detector gain

Three mechanisms bound a backup's worst case. Only the plugin's majority read had a measured gain
([barrier-hedging.md](barrier-hedging.md): 10.8 s to 0.14 s). We measured the others by turning each off in a patched
build, with real processes on 6 cores of a busy machine. Every backup was `restorable`; none was restored.

| Mechanism | Fault | Off | On |
| --- | --- | --- | --- |
| Hedged store requests | A proxy before MinIO holds a random 2% of requests for 5 s; 50 unchanged backups of one node, through the API | Mean 1.07 s; 9 took over 5 s | Mean 0.47 s; 1 took over 5 s, and the next 2.3 s |
| Barrier tries through other nodes while one is pending | The first coordinator is partitioned from the two other CMS members; one run each | 15.8 s | 0.36 s |
| No wait for a node that is known to be down | One of three nodes and its agent are killed, and marked down; three runs each | 10.06 to 10.12 s | 0.09 s |

The last two are times in the manager, where a backup without a fault took 0.11 s.

A request gets one duplicate, so both can stall. That is the likely cause of the one slow backup with hedging, whose log we
did not keep. A third attempt was not built: at a stall rate of 0.1%, a double stall would hit one in 400 backups of 120
nodes with 20 requests each.

## Encrypted repositories were not hedged

Looking for that backup's cause showed a gap. Only reads into memory are hedged, and decryption turned every range read
into a stream, because it cannot know the length of the last segment. So no manifest read of an encrypted repository was
hedged. `ObjectStore.readAtMost` now permits a short result, and reads of up to 1 MiB use it. A test shows that a stalled read
is bypassed; the table above was not repeated with encryption.

Still not hedged: streamed reads and writes, deletions, listings of directories, and a listing's pages after the first.
