# A recreated view or function gets no grants (open)

**Found by** an independent tester of clients and connectors.

**Trigger.** A restore creates a view or function in an existing keyspace.

**Effect.** Its grants are missing.

**Cause,** from reading the code. `GrantMapping` maps views only under a created table, and functions only under a created
keyspace.

**Not fixed,** and no fix was tried. Workaround: grant again.

**Test.** [recreated_function_lacks_grants.py](../cli/src/test/known-issues/recreated_function_lacks_grants.py), which
`KnownIssuesIT` expects to fail.
