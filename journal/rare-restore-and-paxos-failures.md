# Three failures that were seen once

**Found by** the fault campaigns.

**Trigger.** A node is killed in the drop of `--replace`; `--replace` is cancelled during a view's build; a Paxos repair hangs
(each seen once).

**Effect.** The write block's trigger stays; the build stays stopped; `incomplete`.

**The view's build is fixed.** `ViewLoader.prepareDrops` stops the builds of all replaced tables before the first drop, and nothing
started those of an undropped table again. The release now does. `InterruptedDropsIT.undroppedTableGetsAllItsViewsBack` shows it.

**The trigger is fixed.** Cassandra stores a log entry, drops the table's files, and only then updates `system_schema`. A start only adds the current rows. So a node that is killed
in between keeps the dropped table's rows there. Writes use the log's schema, so the trigger's row blocks nothing, but drivers list it, and `DROP TRIGGER` cannot remove it.
When the plugin starts, `StaleWriteBlocks` deletes the rows of write blocks that the schema lacks. That costs one local read. The table's other rows stay, as after a client's drop.
`InterruptedDropsIT.nodeThatIsKilledInADropListsNoWriteBlock` holds the drop with an open read, and kills the node.

**The Paxos repair is gone.** The cause was never found; [transactions](transactions.md) describes the run. A backup [no longer runs that repair](paxos-repair-races-with-truncation.md), and each phase of its replacement has a timeout.
