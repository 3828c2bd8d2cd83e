# A stalled upload leaves out a healthy node (open)

**Found by** an independent tester of storage faults.

**Trigger.** A `PUT` stalls after a 503.

**Effect.** The backup omits a healthy node.

**Cause,** from reading the code. The send blocks without reading the response, and both its timeout and its hedge come after the
20 s that the manager waits. The tester's script depends on the sizes and timing of packs.

**Not fixed,** and no fix was tried. Workaround: run `backup` again.

**Test.** None yet.
