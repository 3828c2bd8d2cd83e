# `init --encrypt` refuses an existing key (open)

**Found by** an independent tester of an earlier release.

**Trigger.** `init --encrypt` where the saved key file exists, as after a disaster.

**Effect.** It is refused.

**Cause,** from reading the code. `InitCommand` refuses to run if any of its files exists.

**Not fixed,** and no fix was tried. Workaround: copy the key over the new one after `init`.

**Test.** [init_refuses_existing_key.py](../cli/src/test/known-issues/init_refuses_existing_key.py), which `KnownIssuesIT` expects
to fail.
