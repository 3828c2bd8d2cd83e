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

## What remains

- Catalog records have fixed keys, and so keep the weakness of the first two options. Their mirror is the protection.
- `repository repair` retries an overwrite under the same key, without hedging. That can destroy only the object that it was
  replacing.
- The loser of a hedge can leave an object, which stays until a cleanup lists its prefix.
- The measurements above were not repeated after the change. Tests check that no key receives a second request.

The simulation's store now deletes an object some time after a second write of its key, and leaves objects of the right
size and wrong content after aborted writes. It catches both the former retry and a writer that trusts a listed object.
