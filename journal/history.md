# 720 backups in a row

`schemafence bench history --megabytes 20` at commit 4a25be0: one real node with 100 tables, a directory repository, 40 KB
of new rows before each backup, and a flush before every third, which triggers Cassandra's own compactions. The two runs
shared an otherwise idle 8-core machine. Cells are medians of the 12 backups around the 30th, then of the last 12.

| Figure | 720 retained | 24 retained |
| --- | --- | --- |
| The whole `backup` command | 0.55 s, 0.37 s | 0.49 s, 0.34 s |
| From the start record to the commit | 0.089 s, 0.060 s | 0.083 s, 0.027 s |
| Agent's peak resident memory | 209 MiB, 272 MiB | 226 MiB, 287 MiB |
| Manager's peak resident memory | 274 MiB, 319 MiB | 258 MiB, 302 MiB |
| Open files of the agent, and of the manager | 184 and 185 throughout | 184 and 185 throughout |
| Stored bytes per distinct retained byte, at the end | **1.50** | **1.42** |

The oldest and the newest retained backup of each run restored every row.

The last backups are faster than the 30th only because the JVMs are warm by then. The comparison of the two columns is the
honest one: 720 retained backups cost 33 ms more per backup than 24. Most of it is the agent's CPU time (0.060 s against
0.035 s), which fits its listing of a small node's whole prefix. Peak memory rises alike in both columns, so that is not
an effect of retention.

## The miss: stored bytes

The limit is 1.3. I first took the excess for dead bytes in packs, and proposed repacking sooner. The run that retains
everything disproves that, since it has no dead bytes and is worse. The cause is the opposite: repacking. On a node this
small, one compaction leaves a pack sparse, and the agent's log shows it repacking about as much as it uploads. Older
retained backups still hold the first copy, so repacking adds bytes until they expire.

A backup repacks at most 0.3% of a node or 64 MiB, whichever is more. At the customer's 3% of new bytes per backup, that
bounds the duplicates at a tenth of the uploads. This is calculated, not measured.

A run of 60 backups confirmed the cause: 50.9 MB uploaded and 32.0 MB repacked. Commit 1f3c0c9 then made the agent repack
a pack in its first day only when less than half of it is live. With 54 backups and 10 retained, that lowered the ratio
from 1.20 to 1.06; without any repacking it is 2.42. The two runs of 720 backups were not repeated.

A rule that knows the retention later brought 720 retained backups to 1.04: see [packs.md](packs.md).
