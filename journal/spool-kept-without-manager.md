# A restarted agent kept its spool on a full volume

**Found by** an independent tester of storage faults. An agent and the manager restarted during a store outage, and another file filled the volume.
The agent kept 100 MiB of spool.

**Cause.** `LogFollower.pollLog` returned before `releaseSpool` until a manager had configured the log.

**Fix.** It releases the spool first. That needs only the agent's checkpoint. With enough free space the spool stays, as before.

**Test.** `LogSpoolTest.deletesTheSpoolWithoutAManagerOnlyIfTheDiskIsLow`.
