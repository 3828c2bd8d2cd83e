# A key receives one request

## Problem

We assumed that a PUT of the same bytes to the same key is idempotent, so the S3 client retried and hedged it. With 120
nodes and a saturated, distributed MinIO, both copies of an acknowledged schema vanished, and the backup failed after 397 s.
The hedge had won, we had aborted the slower request, and the aborted overwrite destroyed the stored object. A
single-process MinIO, which the tests use, loses nothing, and the simulation's store made the same assumption as the code.

MinIO 2025-01-20, eight servers with one drive each, an unversioned bucket:

| Acknowledged objects lost | Parity 1 | Default parity |
| --- | --- | --- |
| A second PUT is aborted after its body is sent | 213 of 800 | 34 of 400 |
| The hedged write of 883ab03, with the first PUT delayed 30 s | 12 of 200 | 5 of 200 |
| Both PUTs carry `If-None-Match: *` | 0 of 9,260 | |

## Options

| Option | Result |
| --- | --- |
| `If-None-Match: *` on every PUT | Looked sufficient after the last row above. But at default parity, the retry of an aborted PUT got 412 for an object that was on only four drives in 157 of 2,000 tries |
| The same, with a read after the 412 | 72 of those 157 passed one read |
| No write hedging | Not enough, since a retry after a timeout is the same overwrite. It also makes a stalled PUT wait for the 30 s timeout. Not built |
| Fail the node's attempt at the first failed PUT | One 503 would cost a snapshot. Not built |
| Keep the key after a refusal that certainly wrote nothing | A second rule, which depends on what each server means by each status. Not built |
| A new key for every request | Chosen. It assumes nothing about overwrites |

## Design

`ObjectStore.put` is one request. `ObjectWrites` takes a key factory and returns the acknowledged key. The retry and hedge
policies stay in the stores, but repeat a function that draws the key. They cannot rename an object underneath the caller,
because the key is the associated data of its encryption, and a segment's index contains it. `ModuleRulesTest` lists the
other callers of `put`.

A copy's key derives from its original's, so the pair is repeated together. By calculation, where half of all requests
fail, 12 attempts then fail for 3% of pairs instead of 0.05%; where a tenth fail, for two in a billion.

A shared pack's key is in its entries, and perhaps in a stored segment, before the pack is sent. Holding entries back until
the acknowledgement would cost every backup memory and a round trip, since the last pack and the last segment are written
concurrently. Instead, the entries that name a replaced key are written to one more segment at the end, and their first
versions become dead entries. Without a fault that costs no request, and the format is unchanged.

The repacker's keys are reserved in a manifest, so it sends one request, and the next backup plans a failed copy again.

## The check on a distributed store

Commit 0bc6332 took six backups of three nodes on 4-core machines (`bench ring traffic`, 100 tables, a schema change every
3 s, 1,500 inserts of 1 KB a second, and 300 from the end of the fourth backup). MinIO ran on eight 1-core machines with
its default parity of 4, and each agent and the manager used another server. The ring's link to it carried 200 Mbit/s in
all, with a round trip of 100 to 400 ms, and the backups ran 5 s apart, so that it stayed saturated. Every 10 to 40 s came one of:

- a MinIO server stopped for 12 to 35 s, mostly one that a client was using;
- every packet from the store to the ring lost for 5 to 35 s, so that requests arrive and their replies are late;
- a round trip of up to 2 s between the MinIO servers, for 15 to 45 s.

Each agent was killed once during a backup. One had 4.8 MB of two packs in its socket buffers; the other two had no unsent bytes.
`mc admin trace` recorded what the servers saw.

| Counted | |
| --- | --- |
| PUTs of packs, segments, manifests and schemas | 735, for **735 distinct keys** |
| Abandoned by the client, and open at the server for 30 s or more (status 499) | 52 |
| Abandoned sooner | 5 |
| Failed with 503 | 4 |
| Succeeded at the server after 30 s or more | 20 |
| Hedged requests in our logs, reads included | 89: 10 packs, 12 segments, 3 schemas, 2 manifests, and the rest in the catalog or listings |

We log no retries, so the 61 failed PUTs are a measure of them, and the trace does not tell a timeout from a hedge's loser.

| Backup | Seconds | GB uploaded | `verify --read-data` | Rows restored into a new ring, all right |
| --- | --- | --- | --- | --- |
| 1 | 117 | 0.5 | Intact | 155,165 |
| 2, an agent killed | 97 | 0.8 | Intact | 339,892 |
| 3, two agents killed | 262 | 1.5 | Intact | 492,328 |
| 4 | 168 | 1.9 | Intact | 893,428 |
| 5 | 217 | 1.4 | Intact | 1,076,056 |
| 6 | 132 | 1.3 | Intact | 1,142,788 |

All six were `restorable` with coverage `all`, and no node's attempt failed except by those kills. 883ab03 was not run under
the same faults, so this shows that the rule holds and not how often the former code would have failed here.

## What remains

- Catalog records have fixed keys, and so keep the weakness of the first two options. Their mirror is the protection.
- `repository repair` retries an overwrite under the same key, without hedging. That can destroy only the object that it was
  replacing.
- The loser of a hedge can leave an object, which stays until a cleanup lists its prefix.

The simulation's store now deletes an object some time after a second write of its key, and leaves objects of the right
size and wrong content after aborted writes. It catches both the former retry and a writer that trusts a listed object.
