# Telling the owner from its clones

## Problem

A cluster was the owner if one node had a known fingerprint, and only `backup_started` was checked. On real nodes, a
cluster started from a copy of the disks took the schedule's slot and reported "Nothing needs attention", and an unrelated
cluster expired the owner's backup. `CloneIT` and `OwnershipIT` failed that way before the change.

## What identifies a node

Only the chosen values were built. The others were rejected by reasoning.

| Value | Decision |
| --- | --- |
| Broadcast address | Used. Alone it misses a clone in an isolated network |
| Inode number of the fingerprint's file | Used. A copy of the files changes it. The change time would too, but so does `chown -R` |
| MAC address | Used if Linux calls it permanent. A container's can change at each start, and a full restart would need an adoption |
| The disk history that coverage keeps | Used. It refuses an exact clone that is older than the last backup, with no further file |
| `/etc/machine-id`, boot ID, DMI UUID | An image copies the first, a reboot changes the second, and only root reads the third |
| A token that managers rotate on the nodes | It proves what the disk history proves, but adds a write to every node and a half-rotated state |
| A majority of matching nodes | It would refuse the owner while most nodes are down |

One matching node suffices, so `OwnerRecorder` must record a moved node before the last unmoved one moves. It asks one node
for the members every 3 s, and appends only after a change. Format 1 has no addresses in the catalog; they come from the
newest root manifest until the first new backup.

No value distinguishes an exact, fresh clone from a restart. The original can tell, though: the catalog then says that its
plugin's run has ended, and it still runs. Only that proof stops both clusters. Stopping both at any sight of shared
fingerprints would let a forgotten staging clone stop production's backups.

## Where it is enforced

An identity argument on `append`, or a field in each event, depends on every future caller. Instead the catalog asks a
`ClusterMatcher`, and `WriterAuthorization` lists the exceptions, so a new event type is reserved for the owner. The matcher
answers from the last node state when that matches, so a backup makes no additional call. Cleanup deletes before it
appends, and therefore asks first.

## What went wrong

- The first clone test broke the original. The copied node committed its new address through the original's CMS, and the
  original then logged that it was not in gossip. The test now lets a temporary copy answer at the old address. A clone's
  metadata can likewise list nodes of the original, so a matching node counts only if it lists the manager's contact.
- Merging fingerprints had been commutative, and the call kept its order when nodes gained fields, so the old disk mark
  replaced the new one. A unit test and `CloneIT` caught it. The simulation did not, because it models no disk marks.

## Simulation

`TwoOwnerSimulationTest` runs 500 seeds of a cluster and its clone under store and network faults. In one run there were
879 adoptions and 2,806 refusals, and no record by a non-owner other than a restore's. An identity of copied values fails
at seed 0, and checking only start records fails at seed 2.
