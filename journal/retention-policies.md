# Several managers, several policies

At 632743b each manager applied its own policy. In `RetentionIT`, `last: 1` on one manager expired two of the three
backups that `last: 3` on the other kept. The same policy expired the first of two safety backups.

| Option | Why not, or why |
| --- | --- |
| Ask the running managers | The careful manager protects nothing while it restarts |
| Carry the policy in the heartbeat | Heartbeats are removed at a stop or after an hour, so safety would rest on time |
| One policy in the catalog, set by a command | Breaks every existing configuration |
| Each manager publishes its policy in the catalog | Chosen. It applies until an operator removes it |

Only the last was built. Its cost is one command after removing a manager whose policy differs.

A manager that has not published blocks expiry if anything shows that it exists: a heartbeat, or, when a format 1
repository is upgraded, one of the last 24 commits. One that was stopped before the repository's first backup leaves no
trace. Publishing into an ownerless repository would close that gap, but would let a staging cluster block production's
retention. Adoption keeps the policies: see [recovery](recovery.md).

Safety backups needed no new field: their start record's actor has always been the restore's ID.
