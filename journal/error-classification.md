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

## Truncated responses

Classifying by the causal chain made a listing whose connection broke `MISCONFIGURED`, which cost the node its backup;
0.1.0 had retried it. The XML parser's exception does not have the `IOException` as its cause. Treating that exception as
transient fixes only listings and deletions: for an error response, the SDK discards the failure and reports a status
without a code, so a truncated `NoSuchKey` read as a missing bucket. `ResponseBuffering` therefore reads every XML body
before the SDK parses it. Malformed XML is transient as well, because a proxy can forward a truncated body as a complete
response. The cost is that a server that always answers with malformed XML is reported after the retries.
