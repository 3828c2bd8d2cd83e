# An unmounted directory repository accepted writes

**Found by** an independent tester of stores and disks. With the mount gone on a node for 45 s, the agent wrote 21 objects
under the bare mount point and released their commit log segments. Later points were `restorable` and did not restore.

**Cause.** `FileObjectStore` creates a missing root, and `ValidatingObjectStore` checks the descriptor once. Reads had the
same fault: every object looked absent, so a manager saw a lost catalog and stopped the logs, and a restore saw missing packs.

**Fix.** Once `MountCheckingObjectStore` has seen the repository, it checks around each request that the descriptor, its
copy or the probe exists, and otherwise throws a transient error. The agent then spools, as in any outage. It is a wrapper
because the spool uses `FileObjectStore` too. Comparing the descriptor's content was rejected: every agent would need a
restart after a repository is emptied on purpose.

**Cost.** Two `stat` calls for each request, which are round trips on NFS without attribute caching.

**Test.** `RepositoryTest.directoryThatIsUnmountedAfterUseFailsEveryRequestUntilItReturns`.

A manager that [started on the bare mount point](second-repository-on-mount-point.md) was a separate bug.
