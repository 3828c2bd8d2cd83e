# `status` is clean while a node is never saved (open)

**Found by** an independent tester of the interfaces.

**Trigger.** An agent answers, but its uploads always fail.

**Effect.** Every backup lacks the node, and `status` is clean.

**Cause,** from reading the code. `StatusProblems` checks whether nodes answer, and not what the newest backup and point hold.

**Not fixed,** and no fix was tried. Workaround: watch `missing_nodes`.

**Test of the open bug.** [status_clean_while_node_is_never_saved.py](../cli/src/test/known-issues/status_clean_while_node_is_never_saved.py),
which `KnownIssuesIT` expects to fail.
