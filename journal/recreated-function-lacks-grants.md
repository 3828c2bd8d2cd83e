# A recreated view or function got no grants

Found by an independent tester of clients and connectors, after a restore into an existing keyspace.

Cause: `GrantMapping` mapped views only under a created table, and functions only under a created keyspace.

Fix: it maps each planned view, function and aggregate that the target lacks. The worker decodes a function's signature from
its resource name, so an overload that still exists keeps its own grants. The cost is that each restore into a keyspace with
functions reads the saved grants.

Test: `GrantLifecycleIT.onlyTheCreatedViewAndFunctionGetTheirGrantsInAnExistingKeyspace`.
