# Three failures that were seen once (open)

**Found by** the fault campaigns.

**Trigger.** A node is killed in the drop of `--replace`; `--replace` is cancelled during a view's build; a Paxos repair hangs
(each seen once).

**Effect.** The write block's trigger stays; the build stays stopped; `incomplete`.

**The view's build is fixed.** `ViewLoader.prepareDrops` stops the builds of all replaced tables before the first drop, and nothing
started those of an undropped table again. The release now does. `InterruptedDropsIT.undroppedTableGetsAllItsViewsBack` shows it.

**Cause** of the other two. Unknown. [The restore campaign](restore-campaign.md), [views](restore-views.md) and [transactions](transactions.md)
describe the runs.

Cassandra's source suggests a cause for the trigger, which was not reproduced. `DistributedSchema` copies each schema change to `system_schema` after the log has it,
and `Startup` only adds the current rows. A node that is killed in between keeps the dropped table's rows there. Writes use the log's schema, so such a row blocks nothing.

**Not fixed,** and no fix was tried. Workaround: drop the trigger; back up again.

**Test.** None yet.
