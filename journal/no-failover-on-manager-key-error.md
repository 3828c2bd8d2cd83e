# Commands do not leave a manager that lacks a key (open)

**Found by** an independent tester of clients and connectors.

**Trigger.** One manager missed a key rotation.

**Effect.** Commands fail instead of using another.

**Cause,** from reading the code. `ManagerClient.sendRequest` moves on only after status 503, and this error is 500.

**Not fixed,** and no fix was tried. Workaround: copy the key file to it.

**Test of the open bug.** [no_failover_on_manager_key_error.py](../cli/src/test/known-issues/no_failover_on_manager_key_error.py),
which `KnownIssuesIT` expects to fail.
