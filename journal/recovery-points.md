# Recovery points

With hourly backups, the loss of a cluster cost up to an hour of writes, although their log was in the repository within
30 s. Log alone is not restorable: it needs a cut, a proven schema and coverage. So the backup procedure runs every 30 s.
As listed backups, that would be three permanent catalog records each (start, commit, expiry), over three million a year.

## Protecting a point without a record

Cleanup is safe because one catalog position fixes what any present or future backup can reference. A point that commits
outside the log must not break that.

| Option | Result |
| --- | --- |
| Cleanup lists the points and reads their manifests | Rejected on paper. A point can commit after the listing, which needs a lock or a grace period. It is also 345,600 node manifests for a day of 120 nodes |
| A second hash-chained log that is truncated | Rejected: a restore's pin and an adoption are in the first log, and two logs have no common order |
| Keep sessions open for the window | Rejected: a base can consist of files that a backup wrote, and agents take every open session as reusable |
| **One record opens a series, which pins what a backup would pin** | Chosen. Cleanup reads no point, and expiry, restore and adoption are ordered by the one log |

A series is replaced when a session opens or a backup commits, so it adds two records to each of those and none to a point.
After its expiry it is a closed session, which cleanup already handled, late writes included.

The price is granularity. Whole sessions stay, with the files of ineligible tables that no point needs, and so do expired
backups that a series has pinned. The window is up to an hour too long. I have not measured those bytes against the limit of 1.3x.

`PointCleanupTest` generates 2,880 entries, and node manifests of 120 nodes for the oldest series. Expiring that series takes
513 requests for 14,520 objects, and listing the window takes 5. A full cleanup lists the other series' manifests too, which
adds three pages for each node.

## Expiry

The window counts back from the newest point, so only a manager that has just taken one expires anything. A plain
subtraction fails twice: the first point after a long outage, or one from a clock that is a year ahead, expires the whole
window. The age is therefore the sum of the later series' durations, each limited to two hours. "Newest" is the catalog's order.

While points fail, each new session would still open a series and pin another hour of log without bound. So opening a series
expires its predecessor if that is empty. One race remains: a second manager that has seen the predecessor open can store its
first entry after that listing. The point is then listed for a moment and expires, which equals its failure. A restore that has
started prevents the expiry. A marker object could close the race, and was not worth a mechanism.

## Which manager

A lease needs a record for each takeover, and managers would take it from each other for as long as points fail for another
reason. Instead a manager lists the open series every 5 s, and stands by for 35 to 40 s after it sees a point that is not its own.
Two at once only duplicate work. On three idle nodes with MinIO, two managers took their first points in the same second and
then both stood by, for 42 s. After that points were 30 s apart, and 41 s when their manager was killed. A point took 0.3 s.

## What a point snapshots

This is the rule of 0.3.0. [Its successor](snapshots-in-points.md) takes every table that fits a budget.

The first plan was nothing: omit every table without a base. That loses the roles and grants, since `system_auth` is never
logged, and any table created in the last seconds, which with a schema change every 3 s is nearly every point. Snapshotting
every fallback would upload a whole node after a gap. So the plugin pins `system_auth` and the smallest tables that yield a
base, within 8 MiB and 64 tables. They are stored under the agent's session, not the series, so that backups can use those bases.
Small counter tables would fit too, but they would silently drop out of the points as they grow.

An omission is a replica problem, like a corrupt file, so the existing coverage code decides each table. `--allow-incomplete`
restores "what was saved" of other incomplete tables. For an omitted one that is nothing, and with `--replace` it would have
emptied the live table, so such a table is left out of the plan instead.

I first refused a point whose unrestorable globs were `*.*`. The catalog widens to that at 129 keyspaces, so a cluster with a
counter table in each would have had no points. The check and `omitted_tables` now use the root manifest.

## Requests of an idle node

A backup's cut lists the repository, reads its base manifest and writes two manifests: more than 5 requests a minute if it
ran every 30 s. A point derives its listing from the acknowledged writes, and stores its node manifest once. In MinIO's trace
an idle node made 2 requests a minute, and the manager 2 more for it. The renewal of bases comes on top. Returning manifests
to the manager would make it 0, but reading them back is what shows that an agent writes to the right repository.

A backup's cut discards all bases when its log turns out to be under an unpinned session. No session opens during a backup, but
one can during a point, so that would have cost all bases of a node about once in a hundred hours. A point only fails (`PointCutTest`).

## Simulation

`PointSimulationTest` restores each point when its entry lands, and checks each deletion. It catches the three planted bugs
at seeds 1, 4 and 1. Its first run reported garbage, which was the series of a restore whose manager had crashed; the scenario
now cancels those before it requires an exact repository. The model agent omits no table, so `BackupOutcomeTest` and
`RecoveryPointIT` cover omissions. No test found that the shipped S3 policy forbade deleting `catalog/points/`; a search for the
catalog's prefixes did.

Not measured: points under load or on more than three nodes, and the cost of the transaction barrier every 30 s on a cluster
that uses Paxos heavily. Accord's sync point is skipped, because its tables are omitted.

## The order of points

The catalog orders the series, but the time in the IDs orders the points of one series. A review found that after a failover from a
manager with a fast clock, `latest-point` named that manager's last point for up to an hour. Raising the next ID's time would have
claimed writes that the point lacks. So a manager that sees a point from its future opens a new series.
