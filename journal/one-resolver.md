# One resolver for backups and recovery points

**Problem.** Points had their own resolver, and readers chose between the two by the ID's prefix. `list --table` knew no point, `restore latest` recommended a point that lacked the table,
`latest-point` was refused if it omitted one table, and two rules kept the source of a failed restore.

**Decision (f94fd9a4).** `SourceName` is what a user names, `Sources` reads the entries of both kinds in one order, and `SourceResolver` applies the same checks to each alias.
A time or an epoch is one more `SourceName`, whose neighbours `Sources.readNewestFirst` gives.

| Option | Result |
| --- | --- |
| A catalog record for each point | 2,880 records a day, and three more serial requests for each. Rejected |
| A backup as a hold on a point | A point may omit tables and has no deadline of hours, copies or lease. The writers differ for those reasons, so `isPoint` remains where a source is taken, and in the repair of copies |
| Holding one point instead of all | Scripts that freeze the window with `hold latest-point` would silently lose points. Unchanged |
| One restore that reads several sources | The plan, the shuffle and the coverage each have one root manifest. Not tried |
| The newest point that holds all requested tables | One large table would make 9,000 others an hour old. Rejected |
| One restore for each source, all planned before the first starts | Chosen. The manager splits the request, so API clients get the same parts. The parts are not atomic, and each is planned twice |
| Bisection over the points for `list --table` | It misses a table that was created and dropped between two probes, which is the case that matters. All points are read concurrently: an entry, a root manifest and any new schema layer each |

**A wrong first rule.** It matched a table by its ID and truncation record. A reviewer dropped an omitted table and created it `WITH id`: `latest-point` returned the dropped table's row.
After an `ALTER TABLE`, it created the old columns. A point now records, for each table that it omits, an epoch after which Cassandra has not changed the definition, and the earlier source must have reached that epoch.
Restoring the old rows under the new definition was not tried.

**Not done.** `catalog` is still one package. Its rules change a package-private `Transition`, and `CatalogState` dispatches to them, so packages by subject would form cycles.
