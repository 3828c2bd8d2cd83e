# The catalog

This entry describes format 1. [Format 2](catalog-format-2.md) and [its integrity checks](catalog-integrity.md) revise it.

## Problem

Several managers, any of which can pause for any time, must agree on which backups exist, with only an object store in
common. `list` may take 20 requests with 720 backups, and the catalog is twice on the critical path of every backup.

## Decision

A numbered log of create-if-absent records, and one pure function, `CatalogState.apply`, that both validates a record
and defines its meaning. Readers run the same validation as writers, so an invalid record stops everything instead of
being interpreted in two ways.

`append` takes a function from state to event, not an event. Pins and retention decisions depend on the state, so after a
lost race they must be derived again, not only checked again. The simulation's planted bug "retry without validation"
produced a pin of an expired backup within three seeds.

`append` starts from the cached state, without reading the log: if the PUT succeeds, the cache was current.
The converse needs care. A *refusal* from a cached state proves nothing, so it counts only after a fresh read.

The first version sent only that PUT. It was wrong in one case: if the repository is emptied or unmounted under a running
manager, record `n + 1` is absent too, so the PUT succeeds and the manager confirms a backup that no reader can find. An
append now checks first that record `n` still exists, at the price of two more round trips per backup.

## Options

Only the chosen option of each row was built. The figures in this table are calculated.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Lease renewal | Empty heartbeat objects outside the log. Only a takeover is a record | A record every 4 s: with 30-minute hourly backups, 3.9 million permanent records a year, which would bury `audit` |
| Which backups hold a node | One position per member, plus each backup's missing nodes | The node list of every backup in the state: 86,400 host IDs per checkpoint at 120 nodes and 720 backups |
| Progress of a failed upload | The node's whole prefix for that backup is retained | The design names the objects in the record. A dead agent cannot name them, and a late write would not be among them |
| Cluster identity | Random fingerprints of the nodes' disks; one in common suffices | The certificate authority: two clusters can share one, and it changes on renewal |
| Encoding | JSON with a SHA-256 envelope | Protocol Buffers: after a disaster, an operator can read JSON with `cat` |

A checkpoint every 12 records bounds a cold read at 16 requests: the descriptor, one listing, the checkpoint, up to 11
records, the first absent one, and one more listing. That last listing exists because a *deleted* record looks like the
end of the log, and a writer would then fork it. Records are stored 100 to a directory to keep it short.

## A directory repository and power loss

`link` makes a record visible before its directory is synced. Another process could read an expiry, delete the backup's
objects, and then lose the expiry in a power failure: a listed backup without data. Syncing on every read would fail on
some read-only mounts and slow every poll. Instead the writer keeps its temporary name until the directory is synced,
and a reader that sees a link count of 2, or a temporary file in a listing, syncs the directory itself. This follows from
reasoning about the order of the calls; no test here cuts power between them.
