# One classification of store and agent errors

## Problem

Four places decided which gRPC codes are permanent, and disagreed: `INTERNAL` was retried by one and fatal in another.
A store error had no type, so a denied agent got six attempts with a snapshot each, and a full disk passed for an outage.
Any `IllegalArgumentException` was the caller's fault, so a bug left no stack trace.

## Choice

The code nearest to the cause classifies it once. A store gives its exception a `StoreErrorKind`. `CallErrors` maps the
agent's exceptions to an `AgentException.Kind`, and sends it in a gRPC trailer.

Status codes alone were not enough: `UNAVAILABLE` would mean both the node and the store, and `RESOURCE_EXHAUSTED` both a
full disk and a busy agent. The codes are still sent, and read when the trailer is absent, so versions can be mixed.

A local read error is permanent for the store, which must not send the pack again, but not for the backup, whose next
snapshot may lack the file. The JDK has no type for `ENOSPC`, so it is recognized by its English text. Under another
locale it counts as transient, which costs retries.

I had assumed that `DeleteObjects` lacked the retry of per-key errors. It had it. What it did not retry was an `<Error>`
document as the whole body of a 200 response, because it went by the status. The error code now decides first.
