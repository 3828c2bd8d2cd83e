# The barrier with one CMS member down

## Problem

An earlier spike found that the barrier's `QUORUM` range read can pick an unresponsive member and time out after 10 s,
until the failure detector marks that member down.

## Options

Three nodes, all CMS members; one is killed, and a backup starts at once (`CmsQuorumIT`). One run each on a loaded machine;
the time is the manager's barrier step, capture included.

| Option | Barrier step |
| --- | --- |
| Hedge through other coordinators after 250 ms, 500 ms, then every second (84bbf5e) | 10,822 ms |
| The same, and the plugin sends the range read to every member and uses the first majority | 142 ms |

The wrong guess was that different coordinators would pick different members. Here no try succeeded for 10 s, on either
surviving node. Hedging above Cassandra's replica selection cannot fix that. It stays, for a coordinator that is itself
paused or lagging. The `SERIAL` read needed no change.

At first the pending tries were bounded only by their timeouts. On a 1,000-node ring whose only CMS member was busy with
garbage collection, they added to its load, so at most four are now pending. That ring was not run again with the cap.

## Departure from the design

The first read is no longer a CQL `QUORUM` read, so Cassandra no longer checks that the coordinator's replica set is
current. The plugin checks it: it applies the log up to the epoch that it read, and requires the same members
there. The next entry is then decided by those members, and a majority of them did not have it.
The majority is also sized from the members rather than from the replication factor, which differ during a
reconfiguration. The price is that a node that cannot catch up cannot serve as the barrier's coordinator.

During `nodetool cms reconfigure 3` from one member, a backup waited 7.8 s at the barrier and was restorable (measured
before this change).
