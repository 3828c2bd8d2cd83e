# Controlling continuous backup

Agents write under upload sessions while no backup runs. Managers decide which sessions exist and what the log holds.
None of these decisions may affect safety: a cut checks every object against its own backup's pins. So they can use clocks
and timeouts, and a wrong one costs an upload.

## One answer from several managers

Other selections start a new log, so two managers that each sent their own configuration would cause a gap every 10 s.

| Option | Result |
| --- | --- |
| A lease for one controlling manager | Rejected: one more lease, and the selection would change with each takeover |
| The agent unites what it hears | Rejected: it needs an expiry for each manager, and forgets at a restart |
| **Each manager publishes its settings with its retention policy, and derives requests from the catalog alone** | Chosen. Equal positions give equal requests, and an agent ignores a lower position |

It is on only if every manager has enabled it. With "any", a dead manager would keep the uploads running against the
operator's will; with "every", it costs only speed, and `status` names it. The first session also waits for managers that
have a heartbeat and no policy yet. Otherwise a manager without schedules could log a table that another's schedule excludes.

Positions fall after a catalog rollback, so an agent ignores a lower one for 30 s only.

## Sessions pin nothing

The first design had each session pin the newest backups, for the background renewal to reuse. On paper that fails twice:
the files of a backup that commits during the session could not be reused for up to an hour, and an expired backup would stay
as long as the session. It also adds no safety, since pins are not transitive. Requests now name the manifests that the *next*
backup would pin. An agent can find one deleted, which happened 169 times in 200 seeds of `LogSimulationTest`, and then reuses nothing of it.

A commit names all pinned sessions. Reading the node manifests for the exact set would gain nothing, because the reuse graph
takes its edges from the pins.

## Closing sessions

A session closes when every member has answered a request with a newer session and does not need it. Two bounds keep that
finite: an agent that is silent for one rotation interval needs nothing, and at most 200 stay open. The second applies when
no backup is taken for over a week, since one live SSTable keeps its session open.

The newest session is the highest ID, and a new ID is at least one second above it. A session from a clock that was a year
ahead would stop the rotation for that year, so a manager also counts how long it has known the session.

## The reuse graph

Cleanup reads the protected backups that are adjacent to an expired one. `addBackup` merged the groups that share an upload, and
consecutive sessions overlap, so all backups became one group. Giving each session its own group is not enough, which was the first
guess: removing a backup merges all of its groups, and retention removes one from every overlap.

An object has one writer, so the path between two backups that share it needs at most one session. A session's group is therefore
never merged; it gains the neighbors of a member that is removed. It is dropped once another group contains it. With 60
hourly backups, two open sessions and every other backup thinned, an expiry now reads at most 4 backups, where one group would make it 59
(`CleanupTest.overlappingSessionsDoNotMakeACleanupReadEveryBackup`).

## Format 3

Format 2 already knows sessions, and would refuse a node manifest with log. But it would drop the new policy field from its
checkpoints, so that two managers see different states at one position and open and close sessions in turn. So the format
rises with the first such policy, and not with the first backup that has log. Raising it for every repository was rejected: an
upgrade without the feature stays reversible.

On a two-node cluster of 883ab03 that was upgraded process by process, the old manager, `verify`, `download` and
`repository repair` stopped at that record and changed no object. Backups with one old agent had coverage `all`. That agent refused
their restore, without a report of damage, until it was upgraded. Keeping the log off until every agent answers was rejected,
because one dead node would then do the same.

A repair used to validate a surviving commit against its sessions, so one lost `session_opened` would have dropped an hour of backups.
It now removes them from the commit, as it removes a start's pins.

## Simulation

`LogSimulationTest` runs the real control, catalog and cleanup against a model of the agent, which never looks whether an
object exists. It says nothing about the real agent's or plugin's code.

The planted gap survived 500 seeds at first: they had only 103 failed session writes, and a renewal hides a gap within 2 s. Outages
in which half of a node's session writes fail fixed that. The manifest's own check of contiguity then caught the bug before the checker
could, so the planted run now claims the lost positions.
