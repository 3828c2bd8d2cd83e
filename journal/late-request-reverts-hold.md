# A request that the CLI abandoned reverts a later hold (open)

**Found by** an independent tester of clients and connectors.

**Trigger.** The CLI repeats `release` or `schedule pause` on a second manager, because the first one is slow.

**Effect.** The first applies it later, over a confirmed `hold` or `resume`, and the backup can expire.

**Cause,** from reading the code. These requests have no ID, and `Catalog.append` revalidates them against any newer state. Each
should carry an ID in its record, so that a duplicate is refused.

**Not fixed,** and no fix was tried. Workaround: check `audit` some minutes after a slow command.

**Test.** [late_request_reverts_hold.py](../cli/src/test/known-issues/late_request_reverts_hold.py), which `KnownIssuesIT` expects
to fail.
