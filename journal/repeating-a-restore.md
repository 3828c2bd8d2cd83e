# A restore that outlasts errors

## The problem

One 403 after 221 of 240 MB failed a restore. Its repetition was refused twice, until `--replace --skip-safety-backup`, and then
downloaded all 240 MB. At 400 TB that discards up to 44 hours. A store outage of 15 minutes took the same exit.

## Waiting

An agent now reports a denial as its own kind of failure. The manager retries it and every outage without a limit, with a delay that grows
to 10 s, because planning has shown that the credentials were right. A missing object and a full disk still fail.

The stall rule counted any download as progress. An attempt that fails at one object downloads others again, so such a restore never
looked stalled. A node is now blocked when its job has failed for 20 s without staging a new byte.

A `--replace` blocks writes only after it has staged, and its waits during the block keep their timeouts. A restore that may hold a
block is never resumed after a failed call, because only its end releases the block.

## Repeating (5ac3b918)

| Option | Reuses | Why not |
| --- | --- | --- |
| A `resume ID` command | Everything | It reopens an ended catalog entry, and users repeat the command that they know |
| Keep the staged files, and replace the marked tables | Only what was not imported | Nodes import each table at once, so that is nearly nothing. A replacement also needs a safety backup |
| Fill the marked tables, and import everything again | Nothing | It doubles the disk use |
| **Fill the marked tables, and keep the files and the import records** | Everything | |

A marked table is continued only if an ended restore of the same backup, with an equivalent request, has marked it. Another restore's
late import could bring foreign rows; this one's brings the same rows, and importing them twice changes nothing.

Counters needed a change for that. Their shards were renamed with the restore's ID, so a node that reused files and one that built them
would have added up to twice the value. The salt is now the root manifest's key. A plan of 0.3.0 keeps the ID.

Accord tables are continued too, unless they were truncated or have a legacy index. A completed table is left as it is, also under a new name.

An import record counts only for a table that no node has ever truncated. Comparing a truncation's time with the restore's would use two
clocks, and importing again is always right.

Files are reused under a hash of the root manifest, the selected definitions and the `--own-files` mapping. The journal names each result
by its ranges and disks. A restore with `--allow-incomplete` keeps nothing, so that no partial result passes for a complete one.

A node keeps one set of files, which any other restore deletes. Keeping it through unrelated restores would save more time, but every
check of free space would then have to decide whose files to delete.

## A lagging copy (893838dc)

In an asynchronous copy, `latest-point` named a point whose packs had not arrived, and the dry run passed. Nobody records damage in a copy,
so the restore lists the objects of each candidate, newest first, and hands the missing ones to the existing damage scan. A node that
was late for one candidate is listed first for the next, so a rejected one usually costs one node's listing instead of 120.
A source named by its ID passed with a warning if its other replicas held every acknowledged write. It now needs `--allow-incomplete`, because waiting repairs a copy.

## The lost cluster's rate limit

A cap of 1 MiB/s in the catalog made a new cluster's restore take 59.7 s instead of 1.4 s, and that cluster could not lift it. The cap now
applies only to the owner, and an adoption by another cluster appends a record that lifts it. `--rate-limit` is a second token bucket for
one restore. Setting the agent's shared cap would have throttled the log too, and each poll of the log would have reset it.
